# A restore dropped the logged state of what was newer than the backup

Scripts: `restore_drops_assignments_of_new_volume` and `restore_reassigns_released_host_of_new_volume`, found by models
that tested the restore.

**Symptom.** A volume was created after the backup, assigned to two hosts, and attached on one. The restore recovered it
with only that host, so a later failover was refused. Likewise, a newer node or store lost its drain, a moving clone
kept its interim reservation as an override, and a released host got its lease and its assignment back.

**Cause.** The effect log had the state, but there was no record to apply it to. A claim or a heartbeat creates that later.

**Fix.** The restore writes such a volume's last effect to `logged-volumes/`, where its claim finds it, and deletes those
keys before it finishes. Effects now have the tier, the rates and the overrides, so nothing is inferred from an interim
grant. The claim of a former holder supplies the key and counts as a backup. Drains wait in the restore's own record, and
the leader applies them after the verification, before anything is placed.

| Option | Result |
|---|---|
| Print the assignments for the operator to repeat | The first mitigation. It left the other three cases |
| Log the whole record of every assigned volume | Each checkpoint of a large cluster would take gigabytes |
| Put the booked reservation in the grant | It is not signed, so a host could raise its own |
| Create a record for each newer node | Without endpoints, the node's first heartbeats would count as those of a duplicate |

**Cost.** A checkpoint has about 650 bytes for each volume, instead of 230.

**Tests.** `RestoreTest.*ThatTheBackupLacks*` and `test_restore_assignments.py`.
