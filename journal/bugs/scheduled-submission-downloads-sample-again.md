# A scheduled submission downloads large sampled files once per pass

**Found by:** a model that read the sampler's code.

**Symptom:** Suspected, and not reproduced on a function: with files of several GB, the passes of inspection could
exceed 900 s.

**Cause:** Two whole files of any size were read, the cache holds 384 MiB, and each new list, type or rule started
another pass.

**Fix:** A pass reads at most 12 GiB of whole units, and the heads, which cause most restarts, come first. For 24 gzip
files of 6.4 GiB, inspection downloaded 6.4 GiB in 39 s without a bandwidth limit (measured once), which takes about 90 s
on a function's link (computed). A further pass still downloads the units again.

**Test:** None, because it needs gigabytes.
