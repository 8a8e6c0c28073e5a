# Ordinary jobs before and after the declared facts

Do ordinary jobs need a new key, or lose quality? `python -P benchmarks/ordinary_jobs.py SEED` ran
19 generated jobs of 200,000 rows (before downsampling) through `train_reference` at two commits.
None was refused. Only the timestamp feature changed the metrics, in opposite directions for the
two seeds. Both commits predict 18-19% too many clicks for a weekend day, without a weekday feature.

Cells are measured: holdout log loss / calibration / seconds. Each time is a single run, with four
processes on four cores, so it is no speed comparison. The number in a name is the mean click delay
in days (fading), the phase in hours (daily), or the count of days from a Monday (weekly).

Not measured: real data, JSON lines, late clicks, two days with a daily cycle, input above 64 MiB,
and warm starts.

| Job | Seed | a154f47 | 2c7cc4fb |
| --- | --- | --- | --- |
| bucket | 1 | 0.2877 / 1.000 / 4.0 | 0.2877 / 1.000 / 5.3 |
| bucket | 2 | 0.2861 / 0.991 / 4.6 | 0.2861 / 0.991 / 5.4 |
| campaign | 1 | 0.2877 / 1.000 / 1.4 | 0.2877 / 1.000 / 1.5 |
| campaign | 2 | 0.2861 / 0.992 / 1.6 | 0.2861 / 0.992 / 1.7 |
| daily 0 | 1 | 0.2959 / 1.000 / 1.7 | 0.2959 / 1.000 / 2.0 |
| daily 0 | 2 | 0.2957 / 0.997 / 1.3 | 0.2957 / 0.997 / 1.4 |
| daily 16 | 1 | 0.2944 / 1.008 / 1.4 | 0.2944 / 1.008 / 1.2 |
| daily 16 | 2 | 0.2959 / 1.002 / 1.0 | 0.2959 / 1.002 / 1.1 |
| daily 8 | 1 | 0.2968 / 0.992 / 1.2 | 0.2968 / 0.992 / 1.3 |
| daily 8 | 2 | 0.2937 / 1.011 / 1.2 | 0.2937 / 1.011 / 1.4 |
| downsampled | 1 | 0.2878 / 0.998 / 1.0 | 0.2878 / 0.998 / 1.0 |
| downsampled | 2 | 0.2862 / 0.993 / 1.1 | 0.2862 / 0.993 / 1.3 |
| drift | 1 | 0.3671 / 0.986 / 1.4 | 0.3671 / 0.986 / 1.4 |
| drift | 2 | 0.3687 / 0.999 / 1.3 | 0.3687 / 0.999 / 1.6 |
| fading 0.25 | 1 | 0.2876 / 0.992 / 1.4 | 0.2876 / 0.992 / 1.5 |
| fading 0.25 | 2 | 0.2863 / 0.993 / 1.2 | 0.2863 / 0.993 / 1.3 |
| fading 1.5 | 1 | 0.2901 / 0.930 / 1.4 | 0.2901 / 0.930 / 1.2 |
| fading 1.5 | 2 | 0.2882 / 0.939 / 1.2 | 0.2882 / 0.939 / 1.4 |
| label-sorted | 1 | 0.2877 / 1.000 / 1.0 | 0.2877 / 1.000 / 1.0 |
| label-sorted | 2 | 0.2861 / 0.992 / 1.5 | 0.2861 / 0.992 / 1.4 |
| pandas CSV | 1 | 0.2937 / 1.000 / 2.3 | 0.2937 / 1.000 / 2.3 |
| pandas CSV | 2 | 0.2924 / 0.991 / 2.3 | 0.2924 / 0.991 / 2.2 |
| timestamp | 1 | 0.2877 / 1.018 / 1.4 | 0.2879 / 1.000 / 2.1 |
| timestamp | 2 | 0.2863 / 0.991 / 2.0 | 0.2861 / 0.991 / 2.0 |
| weekly 14 | 1 | 0.2859 / 0.960 / 1.2 | 0.2859 / 0.960 / 1.3 |
| weekly 14 | 2 | 0.2876 / 0.935 / 1.2 | 0.2876 / 0.935 / 1.2 |
| weekly 15 | 1 | 0.2877 / 0.938 / 1.6 | 0.2877 / 0.938 / 1.4 |
| weekly 15 | 2 | 0.2889 / 0.943 / 1.2 | 0.2889 / 0.943 / 1.0 |
| weekly 16 | 1 | 0.2829 / 0.973 / 1.4 | 0.2829 / 0.973 / 1.5 |
| weekly 16 | 2 | 0.2855 / 0.954 / 1.3 | 0.2855 / 0.954 / 1.3 |
| weekly 17 | 1 | 0.2866 / 0.952 / 1.1 | 0.2866 / 0.952 / 1.3 |
| weekly 17 | 2 | 0.2879 / 0.947 / 1.0 | 0.2879 / 0.947 / 1.2 |
| weekly 18 | 1 | 0.2856 / 0.954 / 1.4 | 0.2856 / 0.954 / 1.4 |
| weekly 18 | 2 | 0.2866 / 0.974 / 1.2 | 0.2866 / 0.974 / 1.3 |
| weekly 19 | 1 | 0.2480 / 1.187 / 1.5 | 0.2480 / 1.187 / 1.4 |
| weekly 19 | 2 | 0.2475 / 1.190 / 1.3 | 0.2475 / 1.190 / 1.5 |
| weekly 20 | 1 | 0.2466 / 1.179 / 1.2 | 0.2466 / 1.179 / 1.5 |
| weekly 20 | 2 | 0.2464 / 1.184 / 1.6 | 0.2464 / 1.184 / 1.6 |
