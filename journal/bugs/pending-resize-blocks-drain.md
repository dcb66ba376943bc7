# A pending resize and a drain waited for each other

Script: pending_resize_blocks_drain. Found by the models that developed the controller, and reproduced by one that tested it.

A resize was moving one replica to the only spare store when the other replica's node was drained. Neither finished.

The drain is more urgent, so it cancelled the move's candidate. The move of a pending increase keeps its booking, so the
drain found no target, and nothing returned to the move.

A drain no longer interrupts such a move, and if it has no target, the stripe starts its move instead. Both are needed:
the fallback alone would start and cancel the move in turn. The cost is that a drain may wait for one copy.

The test is `StalledRepairsTest.DrainWithoutATargetLetsAPendingResizeFinish`.
