# A drain without a target blocked the drain of another member

Found by a model that tested the controller (`waiting_drain_blocks_other_drain`). 37dcc9b has it too.

**Symptom.** While one node's drain waited for space in its rack, the drain of a node in another rack never ended, although
an empty node could take its members. The status gave no cause for the second node.

**Cause.** The planner chose the lowest slot among equal priorities, and tried no other if that one had no target.

**Fix.** If the placement names missing capacity, and no move of the stripe can start or be cancelled, the planner tries
the next slot with the same priority. Stores that are only busy with other copies do not change the order.

**Still open.** A replica on a failing device has a higher priority than other drains. If it has no target, it still blocks
the drains of both other members. For the other replica that is intended, since the copy would read the failing device; for
the witness it is not. By reading, starting the witness's drain is not enough: `is_candidate_obsolete` would cancel its
candidate in the next plan, because it compares priorities and does not know which slots have a target. That was not tried.

**Cost.** At most two more searches for a target in each plan, for a stripe whose drain lacks capacity.

**Tests.** `RepairWaitTest.DrainWithoutATargetDoesNotBlockTheDrainOfAnotherMember`, and the expected failure
`RepairWaitTest.FailingDeviceWithoutATargetDoesNotBlockTheDrainOfTheWitness`.
