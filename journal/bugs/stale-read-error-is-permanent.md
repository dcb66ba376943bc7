# The error for a stale read never ended

Script: `stale_read_error_is_permanent`. Found by a model that tested the [exclusion of TCP writers](delayed-tcp-write-replaces-successor.md),
which had caused it.

**How it showed.** After 300 reads and a TCP client's write, a connection's writes failed with `EIO` although it had read everything again.

**Cause.** Only one read that covered a whole recorded range cleared it, and the reads beyond the 255th were merged into one long range.

**Fix.** `ReadSet` keeps exact interval sets, so any reads that cover the changed bytes clear them. A stale read also no longer causes errors:
it [closes the connection](migration-on-tcp-export-fails-writes.md) once.

**Tests.** `StaleReadIsFoundAmongManyRanges` and `StaleRangeMayBeReadAgainInParts` in `WriterExclusionTest`.
