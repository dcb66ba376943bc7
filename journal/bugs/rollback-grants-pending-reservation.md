# A rollback grants a pending increase

Found by a model that tested the core (`rollback_grants_pending_reservation`). 37dcc9b has it too.

**Symptom.** A volume whose increase to 8,000 IOPS waits for moves is rolled back. It has the new reservation at once, on shards of 4,000.

**Cause.** Admission objects only to a transaction that raises a store's booking. A member's own store is booked with a pending increase
from the start, so the successor raised nothing, and got no moves.

**Fix.** If an increase is pending, the successor's stores count as exceeded whenever they are above their capacity. It keeps the
earlier reservation during its moves, unless the snapshot is a predecessor's and its replicas are on other stores.

**A regression of the first fix.** It kept the reservation only for a snapshot of the volume itself, so a second rollback to the same
snapshot took the reservation from 1,000 to 0 until the moves ended (`restore_grants_pending_increase --two-rollbacks`, found by a model
that tested the fix). The planner now also compares the replicas' stores, and the test rolls back twice.

**Rejected.** Refusing the rollback would also refuse one for hours after another rollback whose successor is still moving.

**Cost.** The moves start again. If their capacity has gone, the rollback is refused until the increase is cancelled.

**Test.** `VolumeUpdateTest.RollbackKeepsAnIncreasePending`.
