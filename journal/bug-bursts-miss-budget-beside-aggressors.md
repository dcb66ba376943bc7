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
and 4.2 ms on an idle cluster, so there is no queue to reorder, pace or charge. The remedy is for a partial write to take its
block from the write ahead of it, as reads do. That changes the path of the data for speed, and was left out of this round of fixes.

**Forty volumes that burst together** give one core 2,560 requests. The time is proportional to their number: 2.6, 4.9, 12 and
24 ms for 4, 8, 20 and 40 volumes, where each poll costs a whole step.

| Attempt | Result |
|---|---|
| Pacing: a window of 2, 4 or 64 requests for each burst | 24.1 ms with each |
| Admission that books bursts | Not built. A core would take 8 such volumes in this model, and about 20 on real CPUs, where the main job has 150 |
| `busy` for what would miss the budget | Not built. It would refuse most of a load that is within the reservations |

## Tests

Simulated time had shown nothing, because an iteration was free. `BurstTest` charges a step for each poll. Without the
fix, a neighbor of joint bursts has 11.6 ms instead of 3.0, and deep queues raise a premium p99 by 19% instead of 2%.
`CoreSchedulerTest` checks the ceiling's bounds. The expected failures are `PremiumBurstOfPartialWritesToOneBlockKeepsItsBudget` and
`FortyVolumesThatBurstTogetherKeepTheirBudget`.

The main job had given each bursting database a client core of its own. They share two cores again, and have 897 to
987 µs, against 684 to 717 with that easier load. `joint-bursts` compares the standard tier with its p99 alone again.
