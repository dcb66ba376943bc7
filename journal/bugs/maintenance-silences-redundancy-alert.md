# Any maintenance silenced the redundancy alert

Script: `maintenance_silences_redundancy_alert`, found by a model that tested the monitoring.

**Symptom.** `KeelRedundancyReduced` was suppressed for the whole cluster while any node was in maintenance, and its 15 minutes started again
afterwards. In a large cluster it might never have fired.

**Cause.** The metrics did not tell which degraded stripes a maintenance explains.

**Fix.** The leader exports `keel_cluster_maintained_stripes`, and the rule subtracts it. The rule also drops the leader's `instance` label and uses the
last value of a minute, because a change of leader restarted the 15 minutes too.

**Cost.** The alert rules must be installed again with the upgrade.

**Tests.** The second case of `tests/cluster/alert_tests.yml`, and `NodesTest.MaintenanceExplainsOnlyTheStripesOfItsNode`.
