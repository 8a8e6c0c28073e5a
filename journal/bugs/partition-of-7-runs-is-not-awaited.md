# A schedule did not await a partition that each of the last 7 runs had

**Found by:** a model that compared the rule for waits with the promise of release 785eb06d.

**Symptom:** A date was trained without such a partition in three cases:

1. The logs also lacked it one and two periods earlier, as for an hourly job at the first hour of a source's nightly pause.
2. The job's paths were edited during an outage. The earlier runs then did not count, and the wait timed out.
3. It ended after the due time, as the hours of `dt={date}` do in an eastern zone before 10:00 UTC.

With fewer than 7 runs, the timeout for one lost hour also ended the wait for all other hours of that series.

**Cause:** Each exemption was added for one layout, and none knew what the last 7 runs had.

**Fix:** The exemption of recurring gaps is deleted. What the last 7 runs had with any paths is exempt from the timeout and from the
rule for sparse partitions. An entry stores its run's listing time, and if one of 7 runs started within an hour of its due time, what all
had is due. A timeout applies to one time of the interval.

**Cost:** As in 785eb06d, an hourly job waits at night for a source that pauses then, and needs `schedule.wait_for_partitions = false`.
A source without weekends blocks them if the last 7 runs were all on weekdays, until one weekend date is trained by hand.

**Test:** The tests with `7_runs` or `7_punctual_runs` in their names, and `test_late_hour_is_awaited_after_the_wait_for_a_lost_hour_has_ended`,
in `tests/service/scheduling/test_layouts.py`. `test_simulated_weeks.py` compares each date of 16 schedules with an oracle.
