# The scheduler's order, counters and device queue

[01-mclock-and-dmclock.md](01-mclock-and-dmclock.md) lists what dmClock lacks. This entry records
the choices that its remedies left open. Each variant is a one-line change to the real scheduler,
run in the model of `tests/unit/qos/cluster_model.h`: 4 shards of 200,000 reads a second, a loop
iteration every 20 to 40 µs, no CPU cost. `experiments/scheduler/` has the programs.

[confinement.md](confinement.md) and [reservable-iops.md](reservable-iops.md) later revised the limit
tags and the bound on debt.

## Which reserved request goes first

Eight standard victims offer 80% of their reservation, Poisson and Zipf-skewed over 4 stripes. The
table has the worst standard victim's p99 in µs over 3 seeds of 5 s; alone it is 154. A victim has
only 1,000 samples a run, so small differences mean nothing.

| Variant | 24 × depth 256 | 64 KiB writers | 24 synchronized bursts | Shifted reservations at 160% of a shard |
|---|---|---|---|---|
| 1 ms of credit | 597 | 400 | 384 | 14,477 |
| 100 ms of credit, in tag order | 213 | 218 | 5,934 | 1,240 |
| **100 ms of credit, taking turns** | 209 | 215 | 233 | 243 |

With 1 ms of credit, up to 27% of a victim's requests fall to the weight phase, and an overloaded
shifted phase starves that. Credit fixes it and creates the next problem. A standard volume's base
tags are 8 ms apart here, so one recent request puts it behind 8 ms of the reservation of *every*
aggressor that starts with full credit.

A second level of fair queueing among the flows that are due would fix that with two more heaps. A
different key does it for nothing: a flow that was just served re-enters at `max(tag, now)`, and one
that was idle at its tag. The tag still decides *whether* a flow is due. The price: among due flows
the order is max-min fair and not proportional, so if the base shares times 1.05 exceed a shard, the
largest flow takes the deficit.

## The counters include the shard's own service

The holder sends the same cumulative counters to every shard. A shard must charge its own dispatches
at once, because the counters lag by the queue depth, and then meets them again in the counters.

| Variant | Worst second ÷ reservation, 90% skew | Unpaced client on 8 shards ÷ cap, sustained |
|---|---|---|
| Charge own service and the whole increase | 0.56 | 0.83 to 0.95 |
| **Attribute an increase to own service first** | 1.008 | 0.985 to 1.001 |

The second never charges more than the true total, so every error favors the volume. It needs no
special case for replicated writes, or for background flows whose counters stay zero.

## Debt must be forgotten

Base shares are served whatever `rho` says, and two replicas together can serve twice the
reservation as reads. So an evenly loaded volume runs up debt on its shifted tag, and pays when its
load moves to one stripe. With the debt bounded at 1 s, the worst second was 0.57 of the
reservation. The bound is 40 ms, just under the 50 ms that tags at 1.05 times the rate gain in a
second, and the worst second is 1.008.

## How much to keep in the device

Little's law says 80 µs of cost saturates the device, but only if a completion is replaced at once.

| Weight phase, beyond the saturation cost | Reads ÷ device limit | Victim p99 (µs): deep queues | 64 KiB writers |
|---|---|---|---|
| 0 | 88% | 186 | 189 |
| 20 µs | 98% | 196 | 219 |
| **40 µs** | 100% | 209 | 215 |
| 80 µs | 100% | 247 | 277 |

40 µs is the least that loses no throughput, and the tightest budget is 1,000 µs. The model has no
group commit and no CPU cost, so measure this again on real shards.

## A wrong guess about bytes

The shard's byte limit first equalled the cap. But the gates count an application's bytes and a
shard counts blocks: a 512-byte write is a read and a write of 4 KiB, 16 times its size. The shard
would have throttled a client within its caps. Its byte limit now allows four blocks of padding for
each request of the IOPS cap. That makes it a loose backstop; the gates are what enforce the cap.

## Speed

The target was 100 ns for an enqueue and a dispatch with 300 flows. Three runs on a shared AMD EPYC
guest with a load average of 2.5 on 32 CPUs:

| Flows | Backlogged | ns |
|---|---|---|
| 300 | 0 | 52, 70, 75 |
| 300 | 8 | 46, 51, 68 |
| 300 | 300 | 110, 116, 130 |
| 3,000 | 3,000 | 185, 233, 271 |

It is met for the main job's shape, a few backlogged flows among idle ones, and missed by 10 to 30%
when all 300 are backlogged. On a busy machine every figure is up to twice as high. The three heaps
take 29% of the profile and the tag arithmetic most of the rest. Two attempts gained nothing that
stood out from the noise, and were dropped: skipping heap updates that leave a key unchanged, and a
64-bit multiplication in place of the 128-bit one.
