# Concurrent tenant updates undid each other

Script: concurrent_tenant_updates_undo_each_other. Found by a model that tested the operator's tools.

Two `keel tenant update` commands for different limits both succeeded, and for 10 of 20 tenants one limit was lost. The
command read the quota and sent all four limits back, and the request replaces the whole quota.

The request has an optional `expected_quota` now, and the command reads again after a conflict. A partial request would
have needed a third state for each limit, because an absent one already means unlimited in the released API. The fix has
no cost without a conflict.

The test is `test_concurrent_updates_of_different_quotas_all_take_effect`.
