# Two admin tokens revoked each other

Found by a model that tested access control. It has no script.

**Symptom.** Two admin tokens revoked each other at the same time. In 3 of 10 tries both were revoked and both requests
got 403, which left the cluster without an admin.

**Cause.** A token cannot revoke itself, and a plan checks that its caller is not revoked. But each transaction had a
condition only on the other token's record, so both committed.

**Fix.** A revocation also rewrites the `admission` record, as a token's creation does. The second transaction fails, and
its next plan finds its caller revoked. A creation by a token that is being revoked is ordered in the same way.

A condition on the caller's own record was rejected. A token of the `tokens_file` has none, and writing one would keep
the token valid after it has left that file.

**Cost.** A revocation queues with the requests that book capacity.

**Tests.** `AccessTest.ConcurrentRevocationsConflict` and `test_one_of_two_admins_that_revoke_each_other_remains`.
