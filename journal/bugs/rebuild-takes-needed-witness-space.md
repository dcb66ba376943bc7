# A rebuild took the space of a witness that nothing would free (partly fixed)

Script: `rebuild_takes_needed_witness_space`, found by a model that tested [the previous fix](rebuild-fills-store.md). Release 37dcc9b has the bug too.

**Symptom.** One of four unequal nodes died, without overcommit. A small replica was rebuilt into the space of a large volume's witness, whose own
replica fitted no store. That volume's writes then got `ENOSPC`. Without the rebuild they succeeded.

**Cause.** One copy at a time may take the space of a store's serving witnesses, because later copies free them. Nothing checked that those copies had a target.

**Fix.** Such a copy must leave the space of the witnesses whose replicas do not fit the other stores together. Otherwise it waits for capacity.

**Result and cost.** A temporary test of the planner filled 300 clusters of 4 to 6 nodes of 256 or 512 GiB with volumes of 10 to 119 GiB, and removed a node.

| | Before | After |
|---|---|---|
| Clusters with a store that lacks booked space for its serving witnesses after the rebuilds | 112 | 69 |
| Replicas that are not rebuilt, of 1,338 | 202 | 283 |

The decision uses bookings, so a replica also waits if the witness's volume is empty.

**Still open.** The room that the check finds is not reserved. A later copy may take it, or its store may need it for its own witnesses.

**Not built.** Each copy could require a plan for all remaining rebuilds that leaves no store overbooked. That is a packing problem for each choice.
A replica also books 1/64 more than its witness frees, so a fully booked cluster of small volumes would have no such plan, and would rebuild little.

**Tests.** `RebuildSpaceTest.RebuildSparesAWitnessWhoseReplicaFitsNoStore`, and the expected failure `LaterCopiesLeaveRoomForTheReplicaOfAnOverbookedWitness`.
