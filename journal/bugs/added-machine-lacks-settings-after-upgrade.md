# Machines added after an upgrade lacked the cluster's settings

added_machine_lacks_settings_after_upgrade, found by a model that tested the operator's tools.

**How it showed.** Version 0.1.0 ran `keel cluster init --settings`. After the upgrade, the same command without
`--settings` gave an added node the default store instead of its disks, and an added controller other settings than
its peers. It exited with 0.

**Cause.** 0.1.0 wrote no `applied-settings.toml`, so its settings counted as edits of single files. An upgrade step that
edits every `controller.toml` had the same result.

**Fix.** If every existing file of a kind has an edit of some key, a new file of that kind needs that key in the
settings. Otherwise the command writes nothing and names the key. A check for the missing `applied-settings.toml` was
rejected, because any run of the previous release has since written an empty one. So was copying the value, which may
be an address or a disk of one machine.

**Cost.** An operator who edits all files by hand must give an added machine's values in `--settings`.

**Test.** `test_added_machine_needs_the_settings_that_were_not_recorded` in `tests/cluster/test_cluster_init.py`.
