# The workers of a replay ignore an intact original

**Status:** Open. It costs one needless replay.

**Found by:** `python -m benchmarks.simulate_faults --replay 450235`. The run succeeds, but the checker reports a replay without damage
that was left to repair, which is one of its rules for promise 2.

**Cause:** Answer 0 of the join was corrupt, so the round was replayed in generation 1, whose answer 6 was then corrupted too. For the workers
of a replay, the round's commit is the replay record. `Version` tries that record's generation and the replayed ones, but not that of
the original manifest, which still had answer 6.

**Proposed fix:** Let `Version` also try the generation of the original manifest.

**Test:** `test_damage_to_a_replayed_answer_needs_no_replay_while_its_original_is_intact`, marked `xfail`
