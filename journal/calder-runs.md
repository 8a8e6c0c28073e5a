# The Calder job after the shorter rounds

## The question

The [earlier runs](full-size-runs.md) predate the declared facts, the stages and the shorter rounds. For 300 workers, the simulator now gives 27 s and $0.56, and the planner
49 s and $0.79. Only real machines can say which is right, and where the difference goes. That needs two cores a worker and 32 store machines, as
[the rehearsal](several-machines.md) showed.
