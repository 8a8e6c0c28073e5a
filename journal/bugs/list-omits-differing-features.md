# `list` showed equal settings for runs with different features

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** Two runs that differed in a feature both had the settings `fm`.

**Cause:** The column had only the scalar keys of `[model]` and `[training]`.

**Fix:** It also has lists, nested tables and `[data]`, except for the keys that select a night's input. Features appear
as `+site` or `-site`, relative to those that most runs have.

**Test:** `tests/cli/test_comparison.py`.
