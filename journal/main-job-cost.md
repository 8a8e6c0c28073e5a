# Making the fortnight job three times cheaper

## The problem

At commit 4f0fb5a4, the fortnight job took **1,031 s and $2.15** on streams from another generator: 5 billion impressions with 15
features and a click rate of 3.5%, in 29,538 files of 391 GB. That is one measured run on 36 machines, with 48 workers of 1,769 MB
and 111 rounds. The hardware's limit is 104 s and $0.14, which is the time in which 48 links read the logs once.

| Phase | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other | The last worker's extra task time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The client's inspection | | | 45 | | | | | |
| Join: keys | 87 | 113 | 133 | 77% | 4% | 18% | 1% | 42 |
| Join: replies | 35 | 37 | 51 | 78% | 6% | 16% | 0% | 32 |
| Join: relays and answers | 0 | 1 | 9 | 2% | 24% | 73% | 0% | 2 |
| Two pulls, with the join's commit | 24 | 26 | 33 | 1% | 6% | 90% | 3% | |
| 111 contributions | 208 | 272 | 461 | 52% | 14% | 26% | 8% | 167 |
| 111 merges and responses | 98 | 132 | 252 | 24% | 39% | 35% | 2% | 85 |
| 7 checkpoints | 15 | 21 | 39 | 11% | 69% | 19% | 1% | |
| Evaluation | 1 | 1 | 1 | 69% | 9% | 21% | 1% | |
| All phases of the workers | 467 | 603 | 980 | | | | | |

The long tail was 38% of the workers' time, and its cause was slower machines. The bill was $1.38 of functions, $0.69 of requests and
$0.08 of storage. The workers were busy, so each had to get less to do: the job trained on every negative row, and one fleet ran both
the join, which is limited by links, and the rounds, whose requests grow with the square of the shards.

## The questions for several machines

One machine holds a tenth of the job, and gives all workers one speed. So only a run at full size can answer these:

1. What do sampling, two fleets, the new join and the new kernel give together, against commit 4f0fb5a4 on the same machines and streams?
2. Does the model pass the quality bar at 5 billion rows? No single machine has trained on more than a fifth of that.
3. Which phase is now the largest, and how long is its tail?

The logs set the smallest cluster that can answer them: 344 GB must be in the page caches of machines with 32 GB, beside the workers.
That takes 22 machines of 8 cores. Eight more hold the run's buckets in memory, and one runs the client.
