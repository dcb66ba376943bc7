# The rebalancer filled a disk that kept failing

Script: `rebalancer_refills_failed_disk`, found by a model that tested the core.

**Symptom.** A store failed with write errors, and its members were rebuilt elsewhere. The shard opened it again, and the rebalancer gave it
witnesses, which need no copy. The cluster was healthy, but the next failover failed the store again, and a write waited for over 60 s.

**Cause.** Placement took any store that was up, and this one was the emptiest.

**Fix.** A store that has failed since its node started gets no moves, and is the last choice for new members and rebuilds. Waiting for a second
failure would leave the first refill. Excluding the store entirely would stop rebuilds in a cluster of three failure domains.

**Cost.** After a single transient failure, the store stays empty until its node restarts. The count is not stored, so a controller that
restarts allows one more refill.

**Test.** `FailedDiskTest.FailedStoreGetsNoMembersUntilItsNodeRestarts`.
