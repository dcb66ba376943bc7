# A very slow device was never emptied

Script: `rebalancer_ignores_very_slow_device`, found by a model that tested the rebalancer.

**Symptom.** A device took 60 ms a request. Its stripes stayed degraded, its members never moved, and a new node got none either. At 4 ms all worked.

**Cause.** A holder does not sync a replica that slow, so the stripe never becomes clean. The rebalancer moved only members of clean stripes. It also took
any other stripe for a running copy, and so left the stores of all its members out of every plan.

**Fix.** A member on a slow device may move if it is the one that the holder leaves out. A stripe with a slow member, or with one in maintenance, no longer
counts as a running copy.

**Cost.** None. **Test.** `RebalancerTest.ReplicaLeavesADeviceThatIsTooSlowToRejoin`.
