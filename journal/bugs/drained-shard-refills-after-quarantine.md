# A drained shard was filled again after its store was formatted

Script: `drained_shard_refills_after_quarantine`. Found by a model that tested the operator's procedures.

**Symptom.** A drained shard's store was damaged, quarantined and, being empty, formatted at once. The shard then got new
members without `keel node activate`. The same happened after `keel node format` in the replacement of a disk.

**Cause.** The drain is a flag of the store's record, and a new store has a new identifier.

**Fix.** A new store inherits the drain of the store that last had its endpoint. Shard indexes change with the
configuration, so they cannot identify the shard. A former store is marked as superseded once no offline shard has its
endpoint. Without that mark, a disk that is added later at the port of a deleted shard would start drained.

**Cost.** One appended field in a store's record.

**Tests.** `FailedDiskTest.NewStoreOfADrainedShardIsDrainedUntilItsActivation`, and
`FailedDiskTest.NewShardDoesNotInheritTheDrainOfADeletedOne` for the limit of the rule.
