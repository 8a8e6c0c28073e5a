# Unfinished downloads and Kafka's staged files were trained

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Beside `day.csv`, the file `day.csv.part` or a file under `+tmp/` added 10,000 repeated rows without a note.

**Cause:** The list of temporary suffixes lacked `.part`, and no rule matched the directory.

**Fix:** `+tmp/` is skipped. So is `NAME.part` if `NAME` has an extension or exists, and the AWS CLI's suffix of 8
hexadecimal digits if `NAME` exists. Skipping every `.part` was rejected, because Dask names its complete CSV files `0.part`.
A first download of the AWS CLI, whose target does not exist yet, is skipped if its suffix follows a known extension and
[mixes letter cases](complete-file-is-skipped-as-download.md), unless another file has a suffix of 8 characters that is not
hexadecimal, which shows random ids. At first any other suffix counted, so one download with a single letter case had all others
read. Such a download, about 15% of them, cannot be told from a name that ends in a hash, and is still read. Skipping it was tried,
and left out complete files.

**Test:** `test_unfinished_downloads_are_skipped` in `tests/data/sources/test_listing.py`.
Its case of a suffix with one letter case is expected to fail.
