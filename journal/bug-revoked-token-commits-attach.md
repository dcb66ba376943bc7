# A revoked token committed an attach

Script: revoked_token_commits_attach. Found by a model that tested access control.

After a revocation had returned, the revoked host sent a forced attach to a controller whose etcd member lagged. It got
403, but the attach was committed, and the rightful holder was fenced.

Attaches, heartbeats and lease reports are planned on a cache that may be up to 1 s old, and their transactions have no
condition on the token. The cache's age was also counted from the end of the read that confirmed it, so a slow read made
an old cache look new.

A revocation now waits for that second before it returns, and the age counts from the start of the read. The lease digest
and the long poll check the token in the state that they answer from. A condition on the token's record would cover
writes only, and not the signed grants in the answer to a report.

A revocation takes 1 s longer. `/v1/tiers` and `/v1/nodes/usage` work without etcd by design, so a controller that is
cut off from etcd still answers them for a revoked token. Neither changes a record or names a volume.

The test is `test_revoked_token_commits_nothing_at_a_lagging_controller`, in which a proxy holds back etcd's replies.
