# The CSI driver

## The problem

Kubernetes could not use Keel. `keel volume map` already made a block device, so the work was in the differences between
CSI's model and Keel's: any call can be repeated after a crash, a node can be given up without its consent, a snapshot
outlives its volume, and a snapshot's name is unique among all volumes. The options below were compared by reasoning.

## No state of its own

Each call reads what exists in the cluster, the agent, sysfs or the mount table, and takes the next step from there.

| Question | Choice | Rejected |
|---|---|---|
| A volume's ID | Its name, which survives a rollback, and is what the agent takes. A name that would make `VOLUME@SNAPSHOT` exceed CSI's 128 bytes is hashed | `volume_id` survives a rename, but changes at a rollback |
| A repeated creation | Look the name up, and use a new `request_id` | A `request_id` from the name is refused once the object has been deleted, as a snapshot is after its timeout |
| Deleting a volume with snapshots | A label hides it, and the last snapshot's deletion removes it. Both calls change first and check afterwards, so a race leaks nothing | CSI allows a refusal, but backup tools delete the claim and keep the snapshot |
| A clone of a volume | A temporary snapshot that is named after the clone, so that a repetition finds and deletes it | |
| A snapshot's name on another volume | A new listing of a tenant's snapshots, with one request for 1,000 volumes | One request for each volume that has snapshots |
| Capacity | A bisection over `--dry-run` | The cluster's free bytes ignore quotas, reservations and failure domains |

## Fencing

`ControllerUnpublishVolume` comes without an unstage when Kubernetes gives a node up. `keel host release` would also end
that host's other attachments, although the host may only have one stuck pod. A forced attach in `NodeStageVolume` would leave the old host
assigned, and able to take the volume back. So an unassignment got `--force`, which revokes the attachment in the same
transaction, and a node never forces.

The price is an administrator's token in the controller plugin. A tenant that could assign volumes to hosts would
reach into machines that are not its own. A role between the two does not exist yet.

## Crashes on the node

- **An interrupted `mkfs`.** `mkfs.ext4` writes its superblock last, but `mkfs.xfs` first, which leaves a signature that never
  mounts. The plugin formats again if that superblock has `sb_inprogress`. Otherwise it formats only a device without a signature
  whose first block is zero, so neither a read error nor a raw claim's data passes for a blank volume. Killed by strace at each of their writes and syncs, 65 runs of `mkfs.ext4`
  and 68 of `mkfs.xfs` all left one of these two states, or a clean file system. The tests construct the two states.
- **A read-only bind mount** takes two calls of `mount(2)`, and a crash between them would leave it writable, and refused for ever as
  incompatible. `open_tree`, `mount_setattr` and `move_mount` make it one step.
- **A read-only mount of a device node** does not prevent writes, so the device gets `BLKROSET`.

## gRPC

One file includes gRPC, and uses its generic service, so there are no generated stubs. Each of 64 threads has its own
completion queue and serves a call from start to end. The tests call with `curl`, which starts quickly in the emulated guest.
Their messages come from the driver's own `csi.proto`, so only the runs below check its field numbers.

## Runs outside the tests

Kubernetes 1.34.3 with containerd 1.6 had two emulated nodes, each with Debian's kernel 6.1 and an agent. Its control plane and the Keel cluster
ran outside them, on a machine with a load of about 50 on 24 CPUs. The manifests were the package's, and buildah built the
`Containerfile` on a base from mmdebstrap. The sidecars were built from the tags that the manifests name. The first and the last row
are from a second installation, with the new transport and group snapshots.

| Step | Result |
|---|---|
| `csi-sanity` 5.7.0 against the pods' sockets, for file systems and for raw blocks | Each time 93 passed and none failed. It skipped 14 for options that the driver does not claim: health reports, topology, read-only publication by the controller, node information from it, and a limit of volumes |
| A claim, and PostgreSQL 15 in a `StatefulSet` | Bound in 0.4 s, and running after 20 s |
| Under `pgbench`: a snapshot, growth from 256 to 512 MiB, and another tier | 1,999 transactions, none failed. The snapshot took 1 s. The growth took 49 s, most of it until the kubelet called |
| A second database from that snapshot, in a larger claim | Recovered, with equal sums of balances and history, in a file system of the new size |
| A raw claim; a clone of a claim; the kubelet's statistics | Written, read and grown; bound; reported |
| The database's node is paused during inserts, and then tainted | Its attachment was revoked, and the pod moved with all 38 confirmed rows. The old node's writes failed when it resumed, and it cleaned up |
| A node powers off without a drain | That took 223 s, because the agent stops before the containers. After the boot all pods ran with their data |
| All claims are deleted, and then the snapshot | No Keel volume, device or mount remained |
| A `VolumeGroupSnapshot` of two claims, with its feature gate | Ready in 7 s. A claim was restored from one member, and the deletion left no snapshot |

The failover showed two things that no test had:

- The moved pod did not start until its tier was lowered, because the other node's default agent had no room for a `premium` volume.
  Kubernetes' scheduler knows only a count of volumes. The guide now says so; nothing steers the scheduler.
- With a spread constraint, both controller pods ended on the surviving node, and stayed there. They now have an anti-affinity.

The gate for group snapshots is off in the manifest, because the sidecar then watches resources that Kubernetes does not install by default.

ThreadSanitizer reported about 1,500 races inside Debian's gRPC, whose locks it cannot see. The tests make it ignore calls of libc in the plugin.

## Times

Medians of nine calls in ms, on a development cluster with RAM media and the same load. The volumes were detached.

| Volumes | Create | Publish | Unpublish | Expand | Snapshot | Clone | Delete | Capacity | List all |
|---|---|---|---|---|---|---|---|---|---|
| 10 | 36 | 21 | 472 | 333 | 58 | 81 | 19 | 9 | 4 |
| 5,000 | 20 | 15 | 548 | 692 | 57 | 72 | 14 | 10 | 150 |

An unassignment and a resize wait until heartbeats have [stored them on nodes](../docs/guide/control-plane-backup.md). 32 callers created 627 volumes a second.
