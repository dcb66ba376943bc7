# A fully booked cluster misses reservations with a node down or a moving hot stripe

Measured by the models that wrote the benchmarks. **It does not show on steady CPUs;** no code was changed for it.

In `bench/rates --interfaces native --read-percents 30 --duration 3s --cases uniform hot-stripe`, the lowest second was 0.32
of a reservation with one of eight nodes down, in two runs of six, and 0.95 with a moving hot stripe. A traced miss had
[one shard at half its speed](../lone-requests.md#eight-nodes-with-deep-queues), because its host withheld CPU time. The
reservations then no longer fit the capacity.

On steady CPUs, with 2.2 times the default booking, the lowest second of three runs was 1.06 of the reservation with
uniform load, and 1.05 with the hot stripe, before, during and after a node's kill.

`FullyBookedTest` books three simulated shards in full with eight backlogged volumes, beside two rivals of weight 1,000. One
volume moves all its load from stripe to stripe, with all nodes up and with one down. The lowest second is 1.05.
