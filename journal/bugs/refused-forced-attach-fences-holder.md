# A refused forced attach fenced the holder

Script: `refused_forced_attach_fences_holder`. Found by a model that tested the
[check for former clients](disconnected-client-writes-into-later-attachment.md).

**How it showed.** After a rollback, `attach --force` on a host with a former client took the lease, was then refused, and left the volume without a holder.

**Cause.** A rollback gives the volume a new identifier, and the former client is known by the first. Only the lease had that one.

**Fix.** A volume's description has `lineage_id`, so the check precedes the lease. The later check stays for a controller of an earlier release.

**Test.** `test_refusal_after_a_rollback_keeps_the_holder`.
