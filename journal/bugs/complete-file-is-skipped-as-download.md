# Complete files were skipped as downloads

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `clicks.log.69a3f1c0` beside `clicks.log`, and `clicks.eu.part`, were silently left out.

**Cause:** The patterns of [unfinished downloads](unfinished-download-is-trained.md) matched ids and any word.

**Fix:** The digits must mix letter cases, as about 85% of the AWS CLI's random suffixes do, and `.part` without its
target must follow a known extension.

**Test:** `test_unfinished_downloads_are_skipped` in `tests/data/sources/test_listing.py`.
