# Added bins made the submission refuse every night

**Found by:** a model that tested the chain's holdout independently.

**Symptom:** An unchanged nightly job with `data.holdout_fraction` on one appended log was refused from its second night,
if a numeric feature grew with time. 64e03f7 trained every night.

**Cause:** A warm start adds bins, which changes the split, so no row of a file of the chain may be held out. The refusal
left the registry's model in place, so it recurred. The split of an earlier release had the same effect.

**Fix:** A job that would have no valid holdout with the registry's model starts from scratch, with a note. This includes
a `data.holdout` that the chain has trained on. Only a `warm_start_run` is refused. Such a night loses the chain's
parameters, and inspects its input twice.

**Test:** the two tests ending in `starts_from_scratch` in `tests/service/submission/test_chain_holdout.py`.
