# Packages, generated files and the test guest

The problem: an installation consists of files that nothing executes during development (units, man
pages, an API description, dependency lists), so they go wrong unnoticed. The aim was to generate
each from the code or to execute it in CI, without a second compile.

## The API description

| Option | Result |
|---|---|
| A hand-written document, checked against responses | Not built. It repeats some 50 structs, and a test sees only the optional fields that its requests produce |
| Schemas from the codec's field lists, and a table of operations | Chosen. A new field needs nothing, and a new route one entry and one call in the test |
| The same, with the descriptions in the server's route table | Not built. The document could then not be written at build time, because routes need a database |

The table is separate from the routes, so the controller also lists what it serves (`/v1/routes`), and
the test compares the two sets. The price of generation: fields have names and ranges but no prose.

## The package in CI

| Build of the package | Wall time | CPU time |
|---|---|---|
| Debian's flags, no cached object, 5 jobs | 357 s | 18 min |
| The development flags, first attempt, 6 jobs | 201 s | 15 min |
| The same, with the cache working | 28 s | 27 s |

One run each, on CPUs that other builds shared. The first attempt had identical command lines and
still missed the cache: debhelper sets `LC_ALL`, which ccache hashes. CI therefore runs the real
`debian/rules`, but without the stack protector and `_FORTIFY_SOURCE`.

The main job outside the checkout, one run each, on 12 CPUs:

| Program | Worst p99 | With a node failure | IOPS per storage core |
|---|---|---|---|
| From the hardened package, with its installed scenario | 395 µs | 436 µs | 99,400 |
| Built in a clone of a `file://` URL | 354 µs | 502 µs | 98,100 |

Single runs differ by more than that, so they show no cost of the hardening flags.

## The guest

| Option | Result |
|---|---|
| A busybox initramfs | Not built. It could test the kernel's client, but not the package, its dependencies or its units |
| A minimal Debian from mmdebstrap | Chosen. 66 s once, 504 MiB |
| KVM where `/dev/kvm` exists | Debian's kernel printed nothing for 60 s: this machine's KVM is the `kvm_pvm` module. Emulated, it reaches the root mount in 2 s. The test always emulates |

The first version took 11 minutes with 3 to 4 runnable tasks on each CPU, three of them a timeout that the test
itself caused. With QEMU's default CPU instead of `max`, block devices without flushes instead of store
files, smaller files and less polling of the guest agent, it takes 6. These changes were not timed
separately.

## What real clients showed

- The kernel's client with `nbd-client`'s defaults waits for a stalled server: a write to an agent that
  was stopped for 40 s completed after 41 s. After a restart of the agent, the next write fails at once.
  `qemu-nbd` with `reconnect-delay` between the two held writes through a restart of every daemon that
  took 30 s. The direct alternative is for Keel to configure the device over netlink, with a dead
  connection timeout, and to hand it a new socket after each restart. That needs `CAP_SYS_ADMIN`, which
  the agent does not have, and is not built.
- The first plan gave the group `keel` both the configuration and the NBD sockets. A QEMU user in that
  group could then read the host's token. The configuration now belongs to the user alone.
- debhelper's `--no-restart-after-upgrade` still starts `keel.target` on an upgrade, and so a node that
  the operator had stopped. `--no-start` also drops the reload and the stop on removal, which is why
  `debian/` has two maintainer scripts.
- On an overloaded host, the guest's nodes needed more than systemd's 90 s to start, and were killed and
  restarted without end. A node with many large stores could meet the same limit, so its unit has none.

## A shorter guest test

`test_guest.py` took 988 s on a loaded machine. In the guest, an idle etcd used most of a CPU, largely in the kernel: without a
trusted TSC each reading of the clock is an access to an emulated device. And QEMU 7.2 finds translated code by its virtual address, so
with random addresses each process translates its libraries again.

| One run each, at a load average above 100 on 32 CPUs | Boot | Installation and start |
|---|---|---|
| Before | 39 s | 82 s |
| `tsc=reliable`, `norandmaps`, `quiet`, no self-tests of ciphers, and 4 CPUs instead of 2 | 20 s | 35 s |

These were not timed separately. CI also runs the stage beside the other tests instead of after them, and its package has a faster
compression. Building the two images from the mirror takes 2 to 3 minutes under that load.

## A trial from the manual alone

A reader who had not seen the code installed the hardened package in a fresh Debian guest, and joined it to a cluster outside the guest.

| Procedure | Result |
|---|---|
| Package, units, kernel NBD, NBD over TLS, libvirt as a system service | Worked |
| PostgreSQL, then a reboot | It did not start. Debian's unit waits only for mounts at `/var/lib/postgresql/VERSION/CLUSTER`, and the manual used `/srv/orders` |
| Adding a disk | The shard stayed offline, because that page did not mention the device's owner. The manual also named devices by number |
| Taking the control role from a storage machine | Its directory kept `cluster.keys` and etcd's certificate, which the next installation copies. `cluster init` now refuses |
| A new etcd member on an interface with several addresses | Its peers rejected it, because its connections came from another address |
| Salvage under PostgreSQL | All rows were kept. The manual did not say to unmount first, and two messages printed a removed node as an empty name |

## A second trial

Another reader, a model that had not opened `src/`, followed the guide on nine loopback machines from `keel cluster init`, with TLS and `file` media.
fio verified its writes without an error through a maintenance, a disk's addition, drain and replacement, new certificates, a key rotation and the
replacement of a control machine. Tenants, snapshots, the backup scripts, a rollback, NBD over TLS, a handover to a standby, a host's release,
Prometheus, a restore into an empty etcd, a salvage and the C example worked as written. So did the README's development cluster on two CPUs, in 3 s.
This trial had no guest, and so did not repeat the packages, QEMU or the kernel's client.

| What stopped or misled the reader | Change |
|---|---|
| The tenant's page begins a diagnosis with `keel top`, which refused a tenant's token | It now shows that tenant's volumes, with their totals alone |
| `keel node activate --shard` directly after `keel node format` failed, because the shard was not online yet | The page waits for health first |
| A refused deletion advised a forced attach, which a tenant cannot do | It names `keel host release` |
| The help said that `keel controller` only runs a controller, although it has the backup commands | Corrected |

The incremental backup of a 4 KiB change after a trim of 1,000 MiB of unwritten space took 0.2 s, and the full backup of 64 MiB 0.7 s.

## A guest that hung

With a load average of 60, one guest spun on all four vCPUs for 13 minutes, before it had read its disk. Its last message was
`sched_clock: Marking stable`, after which the kernel patches its own code. The likely cause is a race between QEMU 7.2's vCPU
threads in translating that code. The guests now share one thread among their vCPUs, and their tests take 11 minutes.
The guest with a cluster has since got [one vCPU and a clock that counts instructions](bugs/guest-cluster-times-out.md).
