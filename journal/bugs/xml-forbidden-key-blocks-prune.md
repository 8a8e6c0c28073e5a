# An upload whose key XML forbids prevents `prune --all`

**Found by:** a model that tested machine faults independently.

**Symptom:** A multipart upload of another client failed if its key had a control character, and
`prune --all` then exited with 1.

**Cause:** The responses repeated the key, so no XML parser accepted them. That included the listing
of incomplete uploads.

**Fix:** The client lists uploads with `encoding-type=url`, which the emulator supports. The other
responses substitute such characters. DeleteObjects still answers `MalformedXML`, because such a
request is not XML. DeleteObject deletes the key, and scatterfit itself writes none.

**Test:**
`tests/emulator/test_host_conditions.py::test_foreign_upload_with_a_key_that_xml_forbids_does_not_prevent_pruning`.
