# Power loss and partitions on separate machines

**Problem.** Killing a process keeps its page cache and resets its connections. So the tests on one
machine cannot show that acknowledged writes survive a power loss, or how a silent machine is handled.

**Result.** 126 power losses under write load and 25 partitions lost none of 5.87 million acknowledged
writes, and none of 695,000 reads was wrong. No store was formatted or quarantined, only the members of
two deliberately deleted stores were replaced, and each series ended healthy without help.

## Set-up

Eight virtual machines (AMD EPYC, Linux 7.3, ext4), configured as in `docs/guide/deployment.md`: four storage
nodes with 2 cores and one blocking `file` shard, three with etcd and a controller, and one with the
agent and the load. The network is a tunnel that uses the same cores, with a round trip of about 2 ms,
and speeds vary between machines and runs. The times below describe this set-up, not real hardware.
Four successive builds ran, from 01f499d to 72f5576; the first three on the same stores.

A power loss kills a machine's processes without closing their connections, and drops the unsynced
writes to the file system with the stores, etcd's data and the agent's state. The histories were on
another file system, written line by line. An unsynced canary file lost its last writes in each of the
473 cuts of a machine. Machines that lost power together stopped within about 0.1 s.

`tests/faults/record_history.py` recorded 2,000 to 3,600 writes a second, and `check_history.py`
checked them. The recorder's random load overwrites its hot blocks within milliseconds, which would
hide a lost write. So most writes came from a second load on the same recorder, which cycles through
a volume and reads each block before it overwrites it. Both read the whole volume after each restart
of the client and at the end. After the last series, its volumes were also read with each storage
node cut off in turn. The scripts that drove the machines are not in the repository.

## Power losses

| Machines | Count | Variations |
|---|---|---|
| One storage node | 39 | Behind a partition; 1 to 3 s after the previous loss; back with an empty disk |
| Two storage nodes | 16 | |
| All storage nodes | 38 | While stores grew from 28 MiB to over 800 MiB; during a rebuild; on disks capped at 1,000 IOPS |
| All eight | 29 | During rebuilds and partitions; on capped disks; with the controllers starting last |
| Seven, with a storage node already off | 2 | Then the other replica stayed off for 10 s; or the agent for 45 s, so that the controller took its leases for repair |
| All control machines; the client | 1 each | |

Times in the first 60, which were 3 to 10 s apart, with power off for 1.2 to 1.8 s. Each is the median
and the maximum, from the restart of the processes; a machine's boot is not included.

| Machines | Count | A node serves after | Waiting requests finish after | Healthy after |
|---|---|---|---|---|
| One storage node | 9 | 0.11, 0.13 s | None waits; the longest took 81, 136 ms | 1.4, 1.7 s |
| Two storage nodes | 16 | 0.12, 0.18 s | 0.33, 0.61 s | 1.5, 6.1 s |
| All storage nodes | 15 | 0.13, 0.17 s | 0.44, 0.83 s | 1.5, 7.3 s |
| All eight | 20 | 0.63, 1.37 s | 2.8, 3.5 s | 1.3, 1.9 s |

Twice the next loss came before the cluster was healthy. After a loss of all eight, nodes wait for
etcd's election, and the first write waits 2 s for the previous read lease.

With losses only 1 to 3 s apart, the cluster was almost never healthy in between, as the rejoin
backoff of up to 8 s implies. The loss of one node then stalled requests for 0.43 s in the median and
0.82 s at most. This fits the documented limit that a stale replica must sync first; it was not traced.

## Partitions

Latency is from the send, in a closed loop. Without a fault, the longest request in 45 s took 74 ms.

| Partition | Count | Longest request | Healthy after healing |
|---|---|---|---|
| One storage node, both ways, 4 s | 4 | 72 to 82 ms; up to 97 ms after healing | 1.7 to 2.1 s |
| One storage node, one way, 4 s | 2 each way | 69 to 99 ms; up to 101 ms after healing | 1.3 to 2.5 s |
| One storage node from the client only, 4 s | 1 | 78 ms | 2.7 s |
| One storage node, 60 s | 1 | 123 ms, 4 s into it | 3.0 s |
| Two storage nodes from the other two, 4 s | 1 | 73 ms | Stayed healthy |
| One control machine, or all three, 12 s | 4 | 77 ms | Within 4 s |
| Two storage nodes, or the client, from all others, 4 s or 30 s | 3 | Until at most 0.65 s after healing | 1.3 to 2.6 s |

The other seven accompanied power losses and the final reads. Two single-node partitions and several
single-node power losses passed 100 ms; the noise of these machines is too large to say why.

## What this can and cannot show

Four altered builds ran side by side through five more losses of all eight machines.

| Store writes | Result |
|---|---|
| Buffered, with `RWF_DSYNC` | Passes. |
| Buffered, synced only before each heartbeat | **The checker reports an old value** in the first read of the volume after the first loss. No node notices. |
| Buffered, never synced | **Every store is refused** for its generation, and the volume stays unavailable. No wrong read. |
| `O_DIRECT` without `RWF_DSYNC` | **Passes, although it is broken.** |

The last row is the blind spot. This power loss keeps completed direct writes and never tears a 4 KiB
block, and any `fsync` saves all creates and renames. So it models neither a disk's volatile cache nor
a missing directory sync, and for Keel's direct writes it is little more than a silent kill. The
first row closes part of that gap: the same code passes when only its sync flag protects the data.
Torn and reordered writes are left to the simulator and the store's tests.

The third row's build formatted all four stores, and so turned the loss of the last seconds into the
loss of everything. Refused stores are now quarantined instead: see `store-acceptance.md`.

## Found on the way

- `keel node list 2>&1 | head -1` aborted, because printing the error threw as well. This is fixed.
- While the first listed controller drops packets, each command and each starting daemon waits 3 s
  for it. Running I/O is unaffected.
- Just after the control machines were reconnected, one status listed running nodes as down or without
  a heartbeat. No member was replaced.

## Again, with snapshots

The store and the transport changed after those runs, so they were repeated on a secured cluster from
`keel cluster init`. A further client took snapshots and clones of one volume throughout, and compared
the digest of each later read with that of the first.

| Commit | Losses of one storage node, of all four, of every machine | Acknowledged writes | Reads | Snapshots | Result |
|---|---|---|---|---|---|
| 4ee0280 | 82 in all, and 10 partitions | 2,439,691 | 2,418,401 | 80 | One volume could not be attached again |
| 1f74974 | 30, 42, 32 | 1,993,117 | 1,994,807 | 76 | Passed |

Neither lost a write or returned a wrong block. The first met the takeover of a snapshot's marker
(`snapshots.md`); with that fix, the same stores served all their data. In the second, one control
machine disappeared for good before the 47th loss, and the other two carried on. Losses were 3 to 10 s
apart, and the longest request took 6.9 s.
