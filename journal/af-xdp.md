# The packet port, and AF_XDP

## Problem

At 300 clients a shard spent 40% of its core in `sendmsg` and 8% in `recvmmsg`. A bare server needed 12.9 µs a request on
kernel UDP, and 4.4 µs on AF_XDP with a spare core for the delivery. The socket interface, `DatagramSocket`, could not carry
AF_XDP without copies: the caller owned the buffers, and each `send` was a system call.

## Design

`io::PacketPort` lends receive and send buffers, and sends at `flush_packets`. Kernel UDP, AF_XDP and the simulator
implement it, and one contract test runs on all three, at two MTUs and on both IP versions.

| Question | Chosen | Rejected |
|---|---|---|
| Fragments, IP options, other queues, clients on the same host | A kernel socket on the same port receives them, and sends what exceeds the MTU | Reassembly in the port: 30 s timers and memory limits for a path that is slow anyway. Dropping them: today's transport sends 8,900 bytes on any MTU, and a missing flow rule would be an outage |
| The destination's MAC address | The source of that host's last frame, in a direct-mapped cache. A miss, or a last packet through the kernel, sends through the kernel | Netlink queries: they can wait for the RTNL lock, so they need a thread, a queue and an expiry. `bpf_fib_lookup` in the program: it refuses unless the interface forwards. Neither was built |
| A frame of two or three chunks | Move the later fragments over the headroom, if the chunks are adjacent | Two spans in the interface: every parser would pay for it |
| Checksums | Computed and verified in software | Zero checksums: IPv6 forbids them. Offload through XDP metadata needs Linux 6.8 and a few drivers |
| Attaching | A BPF link, which ends with the process | libxdp's dispatcher: it pins the program, so it survives a kill |
| The program | 40 lines of C, compiled by clang and embedded | Instructions as an array: no build dependency, but unreadable |
| `keel dev` | A namespace for each shard, which only the shard's thread enters | A namespace for each node: its heartbeats and metrics would leave 127.0.0.1, and its veths would answer each other's ARP |

The shard only ever answers, so learning addresses is enough. A forged frame on the same link can redirect one host's replies
until that host's next packet, which forged ARP can do for longer.

The module `common/xdp` is linked only into the node, so libkeel gains no dependency.

## What we ran into

- **veth delivers unfinished checksums.** With offload, the sender stores only the pseudo-header's sum, and XDP cannot see that
  state. The parser accepts exactly that value. A damaged frame has it with the same chance, 1 in 65,536, as a correct sum.
- **A killed node's queue stays busy,** because the kernel frees it from a work queue, and `keel-teardown` keeps the rings
  mapped. The node retries `EBUSY` for 10 s. `keel dev start` takes 0.24 to 0.30 s, against 0.18 to 0.23 s on UDP.
- **Wrong guess:** detaching the program would delay the reset of a killed node's TCP connections. A client sees it after
  0.3 to 0.6 ms with either port.
- **The development network uses 127.128.0.0/9,** with `route_localnet`. With 198.18.0.0/15, a client that outlived its
  cluster would have sent to the default gateway.
- **A bridge was the first topology.** It and its netfilter hooks ran on the shard's core for each reply, and were at least
  6% of the probe's samples. The host now routes between the veths.
- **`keel bench` waited for a restarted node on 127.0.0.1,** which no test with `keel dev start` showed.
- **The probe once sent without end.** It added a field of every received datagram to its reply count, and the likely cause
  is another cluster's datagram for a reused port. It now checks the source, asserts on the field, and has not failed since.
- **`COOP_TASKRUN` relied on a system call in each iteration.** The file device now sets `TASKRUN_FLAG`.

The tests fail with a wrong GSO boundary, a wrong pseudo-header, a missing DF bit and an unused neighbor cache. They pass
without the check that a frame's chunks are adjacent: on veth that is false only at the end of the receive chunks, where the
misplaced bytes land in an unused send slot. A zero-copy driver may reorder chunks, and needs the check.

## What each change gains

`keel_packet_probe`: the server's busy time for a request of 0.7 reads, 0.6 writes and 0.7 epoch checks. Five alternating
runs on three CPUs of a machine whose other CPUs were compiling, so the runs vary by ±15% and only large effects show.

| Variant | Median µs | Range |
|---|---|---|
| Kernel UDP on loopback, a flush for each reply | 11.3 | 10.5 to 13.3 |
| The same, polling with `recvmmsg` instead of `ppoll` | 11.9 | 10.2 to 13.0 |
| **AF_XDP with a NIC core** | **6.6** | 5.1 to 7.9 |
| With `epoll_wait` in every iteration instead of every 20 µs | 7.1 | 6.5 to 8.5 |
| Copying each frame of two chunks instead of moving its tail | 6.7 | 6.5 to 8.1 |
| Without the UDP checksum of replies | 6.4 | 6.0 to 7.5 |
| A short first descriptor and a full second one, instead of the reverse | 7.7 | 6.6 to 8.7 |
| Reclaiming send slots after 64 frames instead of 16 | 6.6 | 6.4 to 7.9 |

Only the back end itself is clearly outside the noise. Polling with `recvmmsg` was dropped: it needs a second batch state in
the port, and gained nothing here.

## Four nodes

`bench/fan-in --case limit` on a quiet 32-core EPYC guest, with the TCP and UDP transport and without NIC cores, because that
guest's kernel has no polling NAPI threads. One run each, so a ratio can differ severalfold in the next. The cells are the
worst p99 ÷ the budget of 2 ms.

| kIOPS a core | 30 | 40 | 50 | 60 | 70 | Highest rate | Bare: a flush for each reply; for each batch |
|---|---|---|---|---|---|---|---|
| Kernel UDP | 5.2 | 1.9 | 2.4 | 4.4 | 39 | 70, the last step | 65; 75 |
| Polling with `recvmmsg` | 0.8 | 2.3 | 3.2 | 5.1 | 194 | 67 | 71; 78 |
| One flush for each poll of the shard | 0.2 | 1.5 | 2.6 | 4.8 | 39 | 70, the last step | 63; 65 |
| AF_XDP | | 1.4 | 1.8 | 3.1 | 40 | 87 | 74; 91 |

Keel exceeds the first bare rate because requests share packets once they queue. A second series, after the shard's short path:

| kIOPS a core | 30 | 40 | 50 | 60 | Highest rate | Bare |
|---|---|---|---|---|---|---|
| Kernel UDP | 0.21 | 0.85 | | | 70, the last step | 74; 72 |
| AF_XDP | 0.30 | 2.2 | 2.5 | 2.8 | 78 | 78; 108 |
| The same, with descending steps from 60 | 0.18 | 0.57 | 1.9 | 459 | 83 | 86; 104 |
| AF_XDP with NIC cores whose NAPI threads sleep when idle | 0.21 | 0.29 | 1.5 | 2.2 | 81 | 132; 168 |
| AF_XDP, one flush for each poll | 1.2 | 0.36 | 1.6 | 2.2 | 91 | 86; 107 |
| The same again | 0.38 | 0.15 | 0.26 | 1.1 | 73 | 74; 78 |

In the descending run, the first three steps, from 60 to 58, missed by 181 to 617 times, and the next two, 57 and 56, by 2.2
and 2.6. At an MTU of 1,500, bare packets reach 63,000 on kernel UDP, with GSO, and 41,000 to 59,000 on AF_XDP, which has none.

One flush for each poll was better from 40,000 on in both of its AF_XDP runs, and made no difference on kernel UDP. It is not
in the product yet, because a reply could wait behind a bulk step and the main job has not been run with it.
[The patch](experiments/flush-once-per-poll.patch) passes the data plane's tests and 200 simulator seeds.

That was with the old transport. `data_plane/rpc` flushes once for each job, and the p99 passed 2 ms at half of the highest rate for
[another reason](saturated-shards.md) than the cost of packets, or the stores' growth, which was the guess here.

## A second CPU for sending

On veth, AF_XDP has only copy mode, in which `send` builds a socket buffer for each frame and delivers it to the client's socket. On
a Zen 5 that was 2.8 and 5.0 µs of a request's 18. A zero-copy driver has neither cost; no such NIC was available.

| Stand-in for the NIC | A shard's µs for a request, Zen 3 | |
|---|---|---|
| None | 16 | |
| A NAPI thread on the veth's peer | Not measured apart | It takes only the delivery, and polls only from Linux 6.19 on. Deleted |
| **A thread that makes the `send` calls (`xdp_transmit_cpu`)** | 10, and 8.5 to 9 on that thread | Any kernel. The shard makes no system call for its packets |

The sum is 3 µs higher, because every frame now crosses between two cores, and the second thread sends smaller batches. So for each core
it is a loss, and it is off by default. It shows what a zero-copy NIC would leave to the shard, and serves machines with more CPUs than disks.

Nothing stands in for the NIC's receive side. A client's `send` runs the veth's segmentation, the XDP program and the copy into the
shard's memory. For the main job's writes that is 12.5 µs a request on the client's core, against 5.8 on loopback, and a burst of 30
requests waits for all of it. That is why the main job's tail is longer on AF_XDP, also without aggressors.
[Where the time goes](where-the-time-goes.md#with-one-transport) has what stands in the way of the targets.
