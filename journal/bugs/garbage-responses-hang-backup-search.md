# Garbage responses hang backup search

**Found by:** a model that fixed related bugs.

**Symptom:** A store answers every GET with status 200 and other data (seen with a mock).
A command can hang.

**Cause:** `find_spare` reads until a key is absent.

**Status:** open. No fix was tried.

**Test:** None.
