# NVMe/TCP as the host's block device, and its secret

## The problem

A host got a block device through the kernel's NBD client, which fails its I/O when the agent restarts, or through
`qemu-nbd` and a hand-edited unit. Neither sees a resize. Linux's NVMe/TCP initiator reconnects, rescans and has several
queues by itself, so the agent became an NVMe controller. The facts about Linux below are from the source of Debian's 6.1.
It ran against the export in the emulated guest; no later kernel has.

## The secret

Unlike a Unix socket, a TCP port has no mode.

| Option | Result |
|---|---|
| DH-HMAC-CHAP | Debian 12's kernel has no `CONFIG_NVME_AUTH`, and 6.1 has no TLS for NVMe |
| A secret host NQN or host ID | Both are readable by everybody in `/sys/class/nvme` |
| A secret subsystem NQN | `subsysnqn` is readable too, but Linux shows the NQN of Identify Controller there, not that of Connect. **Chosen:** the host connects to the secret, and the controller identifies itself by a hash of it |

The two NQNs differ, against the specification. Linux and `nvme connect` accept that. A program that looks for its
target's NQN in sysfs, as [OpenStack's os-brick](cinder.md) does, will not find it, and needs the `public_nqn`.

Three more leaks turned up while reading the initiator:

- **The kernel's log** has the Connect's NQN after the status Invalid Host, and after Invalid Parameters with the
  offset 256. A wrong secret therefore gets the offset 257, and a replaced host 512.
- **The command line** of `nvme connect` is visible to all users. `keel volume map` writes to `/dev/nvme-fabrics` itself.
  To make a leak harmless on the agent's host, the gateway also asks `sock_diag` for the peer's owner, and accepts
  only root and its own user. A closed socket reports the user 0, so it must also have an inode.
- **The port.** While the agent restarts, the kernel sends the secret to whoever listens, and then mounts what that
  program serves. A listener kept by systemd would not cover `systemctl stop`, so the default port is privileged. Several
  agents of one machine, as in the tests, then need the same port; each derives its own loopback address from its identifier.

The handshake runs on a thread of the gateway, so a peer without the secret never reaches a polling core.

## Old commands

The volume applies overlapping requests in the order of submission. So it is enough that an export has one association,
and closes the previous one's queues before it answers a Connect: their deferred commands, unread input and further
deallocation ranges are dropped.

That does not cover a host that returns from a partition, reconnects, and repeats its writes after its successor's.
Binding an attachment to its first host would, but then a dead machine needs a detach. Instead the agent keeps a
durable list of an attachment's hosts, and admits only the latest or a new one.

An earlier host's Connect was first refused. Linux then held its I/O for ever, because only a command's status can fail a request of a
controller that reconnects without a time limit. Such a host now gets a fenced controller of its own, which answers admin commands and denies all I/O.
Its ID is from 0x8000, so `keel volume map` recognizes it in sysfs without a read, which could wait for the cluster. Its connections have their own limit, and do
not keep a volume from being detached. The price: two controllers of one machine with different host NQNs form one device, whose requests can then take the fenced path.
A controller without a namespace was rejected, because Linux would remove the device, and a read of a removed device returns no bytes instead of an error.

The controller claims that its subsystem has several controllers. Without that, each reconnection uses one of a request's five
retries, so an outage of the cluster that outlasts five timeouts would end in an error. The price is that Linux
merges controllers with the same NQN into one device, so that a fenced mount's requests could flow into the next
attachment. The public NQN therefore changes with each attachment. The namespace's UUID and the serial number do not.

Linux 6.1 ignores Do Not Retry in a refused Connect, so a forced detach would leave the device waiting for ever. The command
deletes the local controller. The agent closes its port before its exports, so that a stop refuses nobody.

## Flow control without a deadlock

The other exports stop reading a socket when memory is short. Here a write whose data is requested with R2T could hold
memory while its data is behind a blocked capsule. The options were to read and queue every capsule, to treat each data
PDU as a write of its own, which breaks 4 KiB atomicity, or to avoid R2T. The controller allows a whole write in its capsule, so Linux never uses R2T.
Other hosts get one transfer at a time, into a buffer outside the budget. With commands of at most 256 KiB, the parser
handles only whole PDUs, and every command fits in an export's private memory, so none is ever split. The extra copy of
a write's data is 4% of the agent's time with 1 MiB writes.

## Results

`bench/vhost`, `bench/main-job` and `bench/isolation` on 32 quiet AMD EPYC vCPUs, with the benchmark's own initiator. The
first two are in [the manual](../docs/performance.md).

- One core serves 1.4 to 2.1 times NBD's IOPS. Replies go out with one `sendmsg` from their payloads, without NBD's copy, but
  libnbd may also limit NBD's figure, and the two were not separated.
- 1 MiB reads reach only 0.64 to 0.66 of NBD's rate, and writes 0.77 to 0.99. On a busy host the ratio of reads was 0.84 to 0.91,
  and the send took 42% of the agent's samples against 32% on a Unix socket, since loopback TCP also runs the receiver's
  side. That explains only a part of the gap with pinned cores; the rest is not understood. With the later transport, blocking cores and a
  load of 360, the agent spent 0.97 to 1.21 times NBD's CPU time on a byte of 1 MiB reads, and 1.02 to 1.13 on writes, in two rounds. The profile of reads had no entry of its own. That of writes had the
  extra copy, 3% of the samples, which is the price of parsing only whole PDUs. So nothing was changed.
- The main job's worst p99 was 0.33 to 0.43 of its budget, against 0.36 in one run through NBD. With all volumes on one agent it was 0.40, and 1.5
  times that without aggressors.

`bench/isolation --placements shared --victims uniform --read-percents 70 --duration 3s`, one run each, on different guests:

| Aggressor | p99 ÷ budget: NVMe; NBD | p99 ÷ alone | Worst write p99, µs (target 400) |
|---|---|---|---|
| Deep queues | 0.44; 0.31 | 1.65; 1.42 | 537; 317 |
| 1 MiB writes | 0.40; 0.34 | 1.52; 1.54 | 485; 350 |
| 32 MiB writes | 0.40; 0.32 | 1.53; 1.45 | 514; 346 |
| Trims | 0.35; 0.29 | 1.40; 1.40 | 449; 330 |
| 512-byte writes | 0.40; 0.37 | 1.53; 1.78 | 473; 342 |
| Many connections | 0.38; 0.33 | 1.50; 1.63 | 444; 354 |
| Reconnections | 0.36; 0.24 | 1.30; 1.22 | 379; 249 |
| Unread replies | 0.36; 0.34 | 1.40; 1.61 | 408; 354 |

Every budget holds, and aggressors raise the tail by as much as through NBD. The tail without them is higher.

## Wrong guesses

- The first guest run hung at shutdown. The guest stands in for two more storage machines, whose units stopped
  while PostgreSQL was still writing. They are now ordered before the agent, as the real node's unit is.
- A read from a removed device was expected to fail. It returns no bytes, because the size has become zero.
- The test found the secret in the guest's journal. The QEMU guest agent had logged the test's own search command.
