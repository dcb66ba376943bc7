# After a rename, a restart changed the export's name

Script: `rename_changes_export_name_at_restart`. Found by a model that tested the agent's restart.

**How it showed.** QEMU had connected with the volume's name. After a rename and a restart of the agent, its reconnection
was refused, and its read failed. Before the restart, the new name was refused.

**Cause.** The export had one name, and the record had only the latest.

**Fix.** The record has the optional field `former_names`, and the export accepts all of them and the current one. Keeping
only the first would fail a client that connected between two renames. Each export has its own socket, so no name can
select another volume.

**Test.** `test_export_accepts_each_of_its_names_after_a_restart`.
