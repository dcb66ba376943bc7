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

A revocation takes 1 s longer.

`/v1/tiers`, `/v1/routes`, `/v1/openapi` and `/v1/nodes/usage` read no record, so a controller that was cut off from etcd
still answered them for a revoked token, and forged usage could confine another tenant's volume. They now need a cache
that is at most 1 s old too. Such a controller cannot tell a partition from an outage of etcd, in which no revocation
commits, so the audit of caps now pauses in both. `test_controller_without_etcd_answers_no_revoked_token` shows it.

The test is `test_revoked_token_commits_nothing_at_a_lagging_controller`, in which a proxy holds back etcd's replies.
