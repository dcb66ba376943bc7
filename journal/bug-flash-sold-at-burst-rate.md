# Reserved writes on flash break a budget

Stated as a limit by the models that developed [the learned costs](../docs/design/qos.md#learned-costs). **Open;** no fix was
attempted.

The calibration measures an SSD's burst rate, and a shard learns the sustained one only from writes above reservations.
On simulated time, two premium volumes reserve 86,000 IOPS of three `flash` shards, and send 80% of that. The reader's p99
is 1.5 ms against a budget of 1 ms, and was no lower after 2 s. Without the flash model it is 0.16 ms.

`ReservedFlashWritesTest.ReadsKeepTheirBudgetBeforeAShardHasLearnedTheCost` is an expected failure. A lower
`capacity_iops` avoids the miss.
