# Scattered trims were not counted as checkpoint work

Scripts: `scattered_trims_fill_the_log` and `resync_of_trims_stalls_neighbors`. Found by a model that tested isolation.

**How it showed.** Beside three volumes that sent scattered 4 KiB trims, a neighbor within its reservation had a write p99 of 200 to 420 ms
against a budget of 1 ms. The resync of 150,000 such trims did the same, although their volume was idle, and ignored the recovery budget.

**Cause.** Each trim makes a checkpoint rewrite the leaves at its ends, but `Layer::add_write` counted dirty leaves only for data. The write
delay, which keeps log space for the duration of a checkpoint, therefore stayed zero until the log was full and all commits stopped. A sync
also merged the trims of each listing as it arrived: without the scheduler, the pacer or any charge.

**Fix.** A trim counts each of its two end leaves that has no update in the delta yet, so adjacent trims still cost little. A sync stores
trims in batches of 16 through the same pipeline as pulled blocks. Each counts as one block of the recovery budget, or of the volume if I/O
waits for the sync, and is subject to the write delay.

Pacing alone would have added a fault: a sync merged all trims of a listing without comparing them, so each interruption would have repeated
all of the now slow work. Trims are now compared with the target's own listing, like data. That also replaces the special case for trims that
an import had shared. A trim is still always merged over a lost range.

**Cost.** Scattered trims above a reservation slow down to the rate of checkpoints. A resync or rebuild takes as long for a trim as for a
4 KiB block: 3,000 trims at a budget of 1,000 blocks a second take 3 s instead of 0.5 s. The recovery's byte counters and its estimate of
the remaining time still cover only data.

**Tests.** `StoreTest.ScatteredTrimsDelayWritersLongBeforeTheyFillTheLog` and `TrimResyncTest.EachTrimCountsAsABlockOfTheRecoveryBudget` failed
before the fix. `TrimResyncTest.AnInterruptedSyncDoesNotMergeItsTrimsAgain` guards the comparison.
