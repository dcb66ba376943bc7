# Aggressors take bursty premium volumes above their budget

Measured by the models that wrote the benchmarks. **Partly fixed.**

In `bench/isolation --read-percents 30 --duration 3s --placements shared`, on steady CPUs, the worst p99 ÷ budget was 1.02 to
2.07 beside `many-deep` and 1.35 to 1.37 beside `joint-bursts`. Through NBD it was 2.2 to 2.8 and 2.0 to 3.9.

## Causes

1. **Each step of a burst waited for a less urgent one.** "At most one step" holds for a lone request. A burst takes dozens
   of steps and several round trips. Bulk work got every fifth step, a lower tier every other one, and both got every gap.
2. **The volumes of a tier share a FIFO connection.** Five standard volumes of a core put whole bursts into it, and their
   neighbors' p99 went from 0.5 to 5.2 ms, above the budget. Nobody saw it, because the benchmark had stopped comparing
   that tier.
3. **The busiest premium volumes miss the budget alone:** 1.1 to 1.8 ms, and 1.2 to 2.5 through NBD. By reading, their
   bursts have chains of partial writes to one hot block, each a read and then a write, and some have a 1 MiB request.
   No other tenant causes that, and it remains.

## Fix

A burst of a tier with a budget of up to 2 ms raises a priority ceiling on its client core (`qos::BurstTracker`). Less
urgent jobs then wait, even if the core is idle: bulk ones for at most 1.5 ms, and a lower tier for at most a quarter of
its budget. The ceiling is up for at most an eighth of the time.

While three volumes of a core have a burst, each keeps only a window in flight, in which 64 requests take half of its
budget: 13 for the standard tier, and all 64 for premium. The rest waits in its own queue, for at most 20 ms.

The p99 of a whole tier in µs, alone and then beside the aggressors, one quiet run each. The second also confirms its
reads. Runs of the same code differ by 20% and more, so only the last two rows show a clear gain.

| | Before | After |
|---|---|---|
| Premium, `many-deep`, library | 1,090; 1,270 | 872; 1,221 |
| The same through NBD | 1,729; 2,441 | 1,630; 1,679 |
| Premium, `joint-bursts`, library | 1,090; 1,384 | 1,090; 1,028 |
| Standard, `joint-bursts`, library | 528; 5,210 | 561; 2,507 |
| The same through NBD | 881; 4,080 | 995; 2,441 |

**Still open:** beside `many-deep`, premium reads through the library had 1.03 times their budget, and less than it alone.
The ceiling does not reach the shards, where each round trip still waits for a bulk step and the device's queue. Volumes
that burst together have 10 ms themselves, because admission books rates and not bursts.

**Cost.** Bulk work can lose an eighth of a client core; the total IOPS did not fall in these runs. The performance tier's
p99 was 560 to 725 µs with a first version of the ceiling, against 510.

## Failed attempts

- Deferring only the issue of other volumes' requests gained about half as much, because their replies still arrived.
- Strict priority between tiers without idling changed nothing.
- The window first followed the recent network time. That includes the queue of the bursts, so the window grew with each
  burst, and was gone after three. The runs above had that version. It now follows the lowest network time.

## On simulated time

Both open cases have an expected failure in `BurstTest`, and no order of service removes either.

**Partial writes to one block** are a chain of a read and a write each. With 1, 2, 4 and 8 of them, the last takes 0.56, 1.0, 2.1
and 4.2 ms on an idle cluster, so there is no queue to reorder, pace or charge. An attempt let a partial write take its block from
the write in flight ahead of it, without a read. These are the p99 in ms of one premium volume with about the load of `bench/isolation`, for three seeds:

| Attempt | 70% reads | 30% reads | Eight writes to one block |
|---|---|---|---|
| None | 1.29 to 1.37 | 1.86 to 2.09 | 4.1 |
| A partial write takes its block from the write ahead | 1.19 to 1.25 | 1.31 to 1.79 | Within the budget |
| Reads also take theirs from a partial write | 1.12 to 1.19 | 1.13 to 1.57 | Within the budget |

Both were undone. They pass the expected failure, but the mixed load still misses its budget. And they risk wrong data: if the
write ahead is refused with `ENOSPC` and the later one is accepted, the refused bytes take effect. That follows from the code;
3,000 simulator seeds with the first attempt did not hit it. A safe version must also withdraw the dependent writes from the holder's queue.

**Forty volumes that burst together** give one core 2,560 requests. The time is proportional to their number: 2.6, 4.9, 12 and
24 ms for 4, 8, 20 and 40 volumes, where each poll costs a whole step.

| Attempt | Result |
|---|---|
| Pacing: a window of 2, 4 or 64 requests for each burst | 24.1 ms with each |
| Admission that books bursts | Not built. A core would take 8 such volumes in this model, and about 20 on real CPUs, where the main job has 150 |
| `busy` for what would miss the budget | Not built. It would refuse most of a load that is within the reservations |

## The main job's databases

A later measurement of `bench/main-job` gave 971 to 1,106 µs instead of 897 to 987. This is **open**. These volumes have no partial writes,
so the cause is not that of `BurstTest`. No change to the request path between the two measurements explains it. The suspects were the wider
startup window of reserved bulk requests, the larger window of small requests, and the check for slow links in each step of a holder.
Three of those premium volumes on one simulated client core, with three seeds:

| | At the earlier measurement | At the later one |
|---|---|---|
| p99 alone, 30% reads, µs | 749 to 793 | 752 to 781 |
| The same beside two deep queues and an import | 761 to 814 | 770 to 804 |
| Instructions of the client, replication and transport in one run alone, by Cachegrind | 194 million | 199 million |

Five alternating runs of each build on a quiet machine, with one seed, confirm it: 1,106, 913, 856, 913 and 881 µs for the earlier one, and 987, 922,
881, 881 and 848 for the later one. So the code did not regress. The margin is thin, and the machine's speed decides.
`test_bursty_databases_keep_their_budget` is the expected failure. It has the premium volumes and two of the aggressors, on threads without
CPUs of their own, so it also fails for that reason.

## Tests

Simulated time had shown nothing, because an iteration was free. `BurstTest` charges a step for each poll. Without the
fix, a neighbor of joint bursts has 11.6 ms instead of 3.0, and deep queues raise a premium p99 by 19% instead of 2%.
`CoreSchedulerTest` checks the ceiling's bounds. The expected failures are `PremiumBurstOfPartialWritesToOneBlockKeepsItsBudget` and
`FortyVolumesThatBurstTogetherKeepTheirBudget`.

The main job had given each bursting database a client core of its own. They share two cores again, and have 897 to
987 µs, against 684 to 717 with that easier load. `joint-bursts` compares the standard tier with its p99 alone again.
