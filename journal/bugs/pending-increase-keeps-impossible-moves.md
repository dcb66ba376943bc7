# A pending increase waited for moves that it no longer needed

Found by the simulator, in 1 of 200,000 seeds (5144902 at commit 7fece3dc).

**Symptom.** A resize or a higher reservation was accepted, and had to move both replicas of a stripe. One destination was
then drained. The increase stayed pending without limit, although the cluster had the capacity for it.

**Cause.** The planner looked for another destination for that one member, and kept the other moves. The only store with
room was booked for the other replica, whose own store had room again by then.

**Fix.** If an increase has no move that can start, the planner gives up all its moves, and plans new ones for the members
whose stores are still overbooked (`readmit_increase`). It keeps the result if that needs no move or starts one. A plan
tries one such volume, in turn. Otherwise the increase stays pending, and the status names the missing capacity.

The first version only repeated the request's admission, and granted every waiting increase. Admission objects only to a
booking that rises, and a member's own store is booked with the increase from the start. The test showed that.

A first test moved only one replica, and passed without the fix: a replacement may choose the member's own store.

**Cost.** At most one more admission in each plan.

**Test.** `StalledRepairsTest.PendingResizeGetsOtherMovesIfItsDestinationDrains`.

## The other seeds of that run

Six failed because the simulator expected too much.

| Seeds | Wrong expectation | Now |
|---|---|---|
| 5024202, 5082773 | An increase moves its members while its holder is dead. It suspends no holder, and waits for the next | The checker attaches a successor |
| 5031989, 5154632 | The last resize succeeds. A pending increase had refused it, and the checker read beyond the end | The scenario cancels that increase first |
| 5190877 | A destination is not fenced, although its machine was paused for 32 s while the source waited | The application does not move to a paused machine |
| 5140225 | An increase finishes although a wiped disk and a drain have taken its capacity | After 100 s, the checker accepts it if a member must leave its store, has lost its destination, and fits no other store. Seed 5144902 still fails without the fix |

In a later run, seed 6101893 lost its destination to the replacement of a lost witness. That is the same shortage, since
a witness is booked for a whole replica's load.

A model that reviewed these changes found that the checker also took a store that is only busy with other copies for a shortage.
It now requires that the placement names missing capacity. Without the rule for paused machines, 70,000 further seeds passed, so
that rule hides no frequent failure.

Seed 9503181 (commit d9766fde) was the wrong expectation of 5024202 in the check of redundancy: an increase to 300 IOPS was
pending when its holder lost power. That check now attaches a successor if the increase's moves are the only work left. Any other
repair must still start without one. The test is `PendingIncreaseTest.RedundancyCheckAttachesASuccessorOfACrashedHolder`.

Seed 5060614 is the standby that a restore without logs fences.
