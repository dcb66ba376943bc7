# A fully booked cluster misses reservations with a node down or a moving hot stripe

Measured by the models that wrote the benchmarks. **Open, without a test;** no fix was attempted.

In `bench/rates --interfaces native --read-percents 30 --duration 3s --cases uniform hot-stripe`, the lowest second was 0.32
of a reservation with one of eight nodes down, in two runs of six, and 0.95 with a moving hot stripe.

It does not show on simulated time. Eight backlogged volumes booked three shards in full beside two rivals of weight 1,000,
at 30% reads. Their lowest second was 1.16 of the reservation, before, during and after a node's kill or pause.
`ReservationTest` moves 90% of one volume's load to one stripe and passes too; a moving stripe on a fully booked cluster was
not simulated.

A traced miss had [one shard at half its speed](lone-requests.md#eight-nodes-with-deep-queues), because its host withheld
CPU time. A simulated shard that is slowed on purpose would fail by construction, since the reservations would no longer
fit the capacity. So only the benchmark shows it, with about 24 CPUs.
