# The dump of a slow test's stacks crashed its process

**Found by:** a run of the slow tests on an overloaded machine.

**Symptom:** After 360 s, `test_nights_of_the_fortnight_job_need_only_the_rights_of_the_role` ended with "worker crashed".
The log stops in the middle of a frame of `faulthandler`'s dump.

**Cause:** Presumably the dump, which reads the frames of running threads without the GIL. It was not reproduced.

**Fix:** `faulthandler_timeout` is 900 s, so that only a hung test is dumped. It ends no test, and bounds no assertion.

**Test:** none.
