# Running `cluster init` again

**Problem.** Adding a machine or renewing a certificate repeats `keel cluster init`, which rewrote every file. Without `--settings` each
node's shard silently became `/var/lib/keel/shard0.store`. Machines with different disks could only be edited by hand, and the next run
discarded that too.

| Option | Result |
|---|---|
| Never rewrite a file | The lists of controllers go stale, and settings cannot be changed |
| Refuse if a file differs from its recorded hash | Safe, but one edit blocks the yearly renewal. Directories of 0.1.0 have no hashes |
| Settings override the existing file | The documented command passes the same settings each time, so it undoes an edit of `shard` |
| A three-way merge by top-level key (chosen) | The base is what the previous settings generate, so only those settings are stored. Without them every difference counts as an edit |

A new settings file adds to the earlier ones. If it replaced them, a file with only a new machine's disks would reset all others.

A host name is resolved once. Shards must have numeric endpoints, because grants carry them, and etcd listens only on numeric
addresses. Only the controllers' URLs keep the name, so that a control machine can move. Debian resolves a machine's own name to
127.0.1.1, so a list that mixes loopback with other addresses is refused.
