# An upgraded cluster kept host tokens that attached every volume

Admitted in the changelog's optional upgrade step, and listed by a model that reviewed the manual.

**How it showed.** With the `tokens.toml` of version 0.1.0, which has no `host_name`, one host listed all volumes, and
could attach any tenant's. Only an operator who took the optional step got the isolation of a new cluster.

**Cause.** A token without `host_name` is unlimited, and nothing changed the file. Limiting it at once would have
stopped every attached volume, because 0.1.0 has no assignments.

**Fix.** `keel cluster init` has always named these tokens `host@NAME`, so the controller takes the host from the name.
Such a token reaches the volumes that are assigned to its host, and those that are attached there. Running volumes
therefore survive the upgrade and an agent's restart. The controller cannot know the host of a detached volume, so it
refuses that attach, and names `keel volume assign`. A file with only one such token is left alone: every volume
belongs to the only host, as in `keel dev up`.

| Rejected | Why |
|---|---|
| A problem in the cluster's status | The tokens would still work |
| `keel cluster init` always limits them | The upgrade does not run it |
| Limit every host token of the file | A backup machine's token is meant to be unlimited |

**Cost.** After the upgrade, a volume needs an assignment before its next attach. `keel host assign` does that for the
attached ones. A machine that must reach all volumes needs a token of `keel token create --role host`.

**Test.** `test_upgrade_limits_the_tokens_of_running_hosts` in `tests/cluster/test_host_assignments.py`.
