# A trial of the guides for Linux hosts, Kubernetes and OpenStack

The three guides had only been run by their authors. Here they were followed by a model that had not written them, from the manual and the
packages. It had read the journal's entries on CSI and Cinder, to set up their environment. It read the NVMe export's source once that guide was done, and the Cinder
driver's after the first image copy had failed, so the later Cinder steps were not blind.

## Environment

One machine ran everything in a network namespace, under a load of 100 to 360 on 24 CPUs, so no time below is a measurement.

| Part | Where |
|---|---|
| One controller and six nodes, from the package, without systemd | A chroot |
| Kubernetes 1.34.3's control plane and snapshot controller; Keystone, Glance, Cinder 21's API and scheduler, MariaDB and RabbitMQ | The same chroot |
| Two compute hosts with Debian's kernel 6.1, systemd, the packages, OpenSSH, containerd and the kubelet. The first also ran `cinder-volume` | Emulated guests |

## What worked

| Guide | Steps and faults |
|---|---|
| [Block devices](../docs/guide/block-devices.md) | PostgreSQL on a persistent mapping, through a restart and a kill of the agent, a resize, a reboot and a rename. A boot after a power loss, beside a mapping that another host had taken. A snapshot. `nvme-cli`, locally and from the other host. `fio --verify` on three copies with a reservation that books several cores, through two nodes' kills, a resize and two restarts of the agent |
| [Kubernetes](../docs/guide/kubernetes.md) | Growth, another tier, a snapshot, its restore and a clone, all at once and during the agent's restart. XFS on three copies, a raw claim, and a conversion to three copies. A paused node: its pod moved after 90 s with all 160 confirmed lines, and the node's writes failed when it resumed. Deletion left nothing |
| [OpenStack](../docs/guide/openstack.md) | Through Cinder's API: create, an image copy both ways with equal checksums, a published image, snapshot, clone, extend, revert, attach, and a retype while attached. A killed host's volume moved with its data. Deletion left nothing |
| The operator's commands | `top --node` and `--tenant`, `volume list` by node, health and label, `create --dry-run`, `tier list`, and the hint about `--tenant` |

No step lost data or gave a wrong answer.

## What was wrong

| Find | Change |
|---|---|
| The OpenStack guide ran an administrator's commands on a compute host, whose default configuration has a host's token. With the deployment guide's relative `KEEL_CONFIG`, its `cd` broke the next command. It also had all of the cluster's secrets copied there | The token is created on the administrator's machine |
| `keel volume import` of a new volume failed with both tokens that a deployed cluster has: an administrator's cannot attach, and a host's cannot create. A development cluster's token can do both, which hid it | The administrator creates and assigns the volume first |
| An image copy whose detach failed left a volume that [no other host could attach](bugs/interrupted-image-copy-keeps-volume.md) | The driver releases such a mapping |
| A dead host's persistent mapping keeps trying after its next boot. It would take the volume back during its successor's reboot | The guide has the volume unassigned |
| The Kubernetes guide created no tenant, and its `keel volume list` without `--tenant` printed nothing. It had no `VolumeSnapshot` and no check of the installation, and promised that a taint moves pods "at once" | Added and corrected |
| The block device guide did not say how a volume gets to the host, or that the agent needs room for its reservation | Added |

The changed steps were followed again, except the unassignment, which both drivers used. The Kubernetes cluster was stopped after the guide's claim had its volume, and before its
snapshot was ready; the same `VolumeSnapshot` had worked before.

`keel volume assign` accepts a mistyped host name. That stays, because a host may have a token without a name, and the refusal of the later `map` names the right one.

## What could not be run

- **Nova.** `cinder attachment-create` stood in for it, and `dd` for the instance. `cinder-backup` did not run either.
- **A registry.** The base image came from mmdebstrap, the sidecars were built from their tags, and containerd imported all images, so `buildah push` only wrote an archive.
- Three control machines. With several addresses on one interface, etcd rejected its peers, as the deployment guide says it does.
- Cinder's `rootwrap` took too long in the emulator, and was replaced with a plain `exec` after the first image copy.

`csi-sanity`, group snapshots and a database in a pod were [not repeated](csi.md#runs-outside-the-tests).
