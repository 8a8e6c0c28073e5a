# The fortnight job at full size

## The question

One machine holds a fiftieth of the job. That leaves three questions that only several machines can answer:

1. Do 64 real workers keep a round as short as simulated while they read all the streams?
2. Which steps of the client, the join and the workers' memory grow with the size in a way that the fiftieth hides?
3. What do failures of real machines cost?

The smallest cluster that answers them is set by the logs. A machine has 32 GB of memory and a disk of about
200 MB/s, so about 24 machines of 8 cores are needed to serve them from the page cache. They also give each worker over 2
cores. A round writes about 2.7 GB in bursts of 5 GB/s, and a store machine moves 0.5 GB/s, so 12 further machines hold the run buckets.
