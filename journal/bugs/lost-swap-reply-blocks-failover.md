# A volume could not fail over after a swap whose reply was lost

Script: lost_swap_reply_blocks_failover. Known to the models that developed replication, and reproduced by one that tested it.

During a drain, a host lost its route to the controller between a swap request and the reply. When the stripe's other
replica crashed, a read waited for the whole partition, although the new replica and the witness were up.

Without the answer, a view with the replaced slot needs the old member and the new one. The controller had applied the
swap, so the old member's node deleted it with its next heartbeat.

The stripe's record now keeps it as `replaced_member`. It is in no grant and books nothing, but stays in its store's
member list until the holder reports without the request, or the lease ends.

A drain ends one report later, and waits for a holder that reaches only the shards. The failover still waits if the old
member's node is down too.

The test is `RepairTest.ReplacedMemberStaysOnItsStoreUntilTheHolderHasTheAnswer`.
