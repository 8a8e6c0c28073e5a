# The simulated store accepts an upload whose buffers were overwritten

**Found by:** a model that ran random histories (seed 5002028).

**Symptom:** A committed slice was created again with other bytes, 29 s after its commit.

**Cause:** The simulation was wrong. The first attempt of the upload was delayed, its hedge stored the slice,
the next merge overwrote the buffers, and a fault deleted the slice. The simulated store then read the
buffers at the late arrival. The real client copies a body of up to 8 MiB, and sends the checksum of any body
before the body. With a buffer that is changed after the headers, MinIO stored the original 8 MiB, and refused
64 MiB (measured).

**Fix:** The simulated store takes the body when the request starts, so a late write still arrives and can
still create a deleted key. The buffers of an upload that is not cancelled must stay unchanged, because a real retry
would store the new bytes. Copying large bodies in the product would cost the memory of a slice and prevent
nothing.

**Test:** `test_an_upload_never_stores_what_its_buffer_holds_after_the_start` on MinIO, and
`test_a_late_upload_restores_a_deleted_slice_with_its_committed_bytes`
