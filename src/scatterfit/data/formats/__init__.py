"""One package for each input format, which turns a file's content into rows through a cursor."""
