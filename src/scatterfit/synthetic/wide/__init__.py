"""Raw streams with many features, a catalogue and a table of user versions."""
