# Keeping the volume keys without an operator

**Problem.** etcd had the only durable copy of each volume key, and nothing took a backup. Deleting etcd's directory on a
default installation lost every detached volume. Three mistakes with `cluster.keys` had the same result, and each exited with 0:

- `cluster init --add-cluster-key` in a mistyped directory generated a new cluster's keys. The next documented step installed them
  over the real ones.
- A controller reloaded that file, and so dropped the last copy of the real key from its memory.
- `rotate-key` wrapped every volume key with a key that one machine had.

## The backup

These were compared by reasoning, from the measured 0.1 s of a backup of 1,000 volumes. Only the last was built.

| Option | Result |
|---|---|
| A systemd timer that runs `keel controller backup` | Loses the volumes of the last interval, and exists only with the packages |
| A full backup after each change | About 3 s of etcd reads at 30,000 volumes, so it must be rate-limited, and the interval returns |
| A log of the new keys only | A restore decides which members a node has yet to create from the backup's one revision. A mixture has none |
| Each member stores its volume's wrapped key | Also survives the loss of all control machines. But it changes the store's format, a rotation must reach every node, and names, tenants and rates are still lost |
| Each controller appends the transactions of its watch to a file (chosen) | No further load on etcd, a copy on each control machine, and always one revision |

Heartbeats are most of the transactions, and a restore does not need them. They are merged by key and written every 5 s, or with the
next other change. The file is rewritten from memory when its increments outgrow its first part, so it stays near twice the
records' size. The cost is a second copy of the encoded records in each controller's memory.

Only a creation waits for the file, because a full disk would otherwise stop every attach. At first
[no request waited](bugs/creation-precedes-backup.md).

The dangerous moment is a controller's start on a database that is empty or rolled back. The first idea was to keep the last N files,
but a crash loop would push the good one out. Revisions cannot tell a continued history from a replaced one, since an empty etcd counts up too. So
the rule looks at what matters: a file is kept if it has a volume that the database lacks. That also keeps a few files needlessly.

## The keys

Controllers did not know of each other. Each now rewrites one etcd key every second, with the ID of its last cluster key. Asking the
controllers in the administrator's `client.toml` instead would miss one that is down or unlisted. An etcd lease would forget a
dead controller, which then returns without the key.

A controller that *starts* with a wrong file keeps running, refuses what needs the key, and reports the problem. Exiting is louder. But
if the key is really lost, attached volumes still work, and their data can be copied off only while nodes get their heartbeats answered.
