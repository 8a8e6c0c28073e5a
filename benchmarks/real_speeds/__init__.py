"""The speeds of real hosts. See journal/real-speeds.md.

`task_times.csv.gz` is this project's own measurement: the seconds of each task in three runs of the
fortnight job at commit 4f0fb5a4, with 48 workers on 24 machines that other tenants shared.
"""
