# A drain blocks the drain of a failing disk

Found by a model that tested the core (`drain_blocks_failing_disk_drain`).

**Symptom.** One replica's node is drained while the other's disk fails its reads. After 200 s neither has moved, and the volume's
requests stall for up to 89 s.

**Cause.** Both replacements had the same priority, so the first stayed. Its only source was the failing disk, and its repeated
repairs counted as progress. The cause of the stalls was not examined separately.

**Fix.** Among drains, a replica on a failing device goes first, and cancels the other's candidate. The script's replica is replaced
after 41 s. The move of a pending increase still yields to no drain, because the two could cancel each other for ever.

**Cost.** The cancelled copy starts again afterwards.

**Test.** `MaintenanceTest.FailingDeviceIsDrainedBeforeTheOtherReplica`.
