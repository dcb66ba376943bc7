# Three copies

## The problem

With 400 nodes, two failures at once are routine. With the placer's layout of 30,000 volumes, any two nodes that are down stall
9.5 volumes on average, and a power loss that leaves 1% of the nodes dead destroys 20. No setting protected against that.

An executable model had compared the layouts. Three replicas and one witness lose nothing but stall, and views of two lose data.
Three replicas and two witnesses with views of three passed a million schedules. This entry is about turning that into the product.

## One quorum type

The code named a pair by the one slot that it left out, and computed partners as `1 - slot`, in 242 places.

| Option | Result |
|---|---|
| A template parameter for the layout | Not built. It doubles the holder's code, and a core serves both kinds of volume |
| Lists of slots | Not built. They make the holder, the reports and the records larger |
| Masks: `SlotSet` (1 byte), `QuorumLayout` (1), `Quorum` (2) | Chosen. `Pair` had 8 bytes |

The arrays of links and of the grant grew from four slots to six. In exchange the state of a view change, which a serving holder does
not need, moved out of the holder. A capability grew from 232 to 264 bytes. A stripe's record keeps three members inline.

**Check.** A refactoring of this size needs more than passing tests. The simulator is deterministic, so the old code was built with a
capability padded to 264 bytes, which keeps the network's random splits equal. On 6,000 seeds both took exactly 51,113,614 steps.
On one such seed, callgrind counts 2% more instructions in `replication/`, and 0.3% more in all.

## The second witness

The model uses views of exactly three. After one failure the view is two replicas and a witness, and the other witness falls behind.
A second failure then stalls writes until that witness has pulled everything since the first.

| Option | Result |
|---|---|
| Sync it only at the second failure | The stall grows with the first outage, and is longest during a rebuild, when a second failure matters most |
| Forward settled writes to it, as the model does | `Recovery` has one target, and a rebuild needs that. A snapshot also interrupts the forwarding |
| Put both witnesses into the view | Chosen. A superset of a majority is safe, and it is the same four messages a write |

The price is that a degraded write waits for the slowest of four. It removed more code than it added: a rejoining replica need not
choose a witness to displace, and a witness that was away rejoins exactly like a replica. `SecondFailureNeedsNoSync` checks it.

## A takeover after a power loss

With two copies, a takeover needs two confirmed members or all three. The literal extension, all five, would make more volumes
wait after a power loss than today. The rule behind it is that one store which has silently lost its last writes must not lose data.
Any four members have two in common with the last quorum, so the general rule is *a confirmed majority, or one member more*. With 1%
of the nodes dead, a stripe then waits with a probability of 0.1% in place of 3%. A write is left out only if two stores have
lost it and the third is absent.

A first version dropped an unreadable write as soon as too few members could have it. With four promises that is wrong if one of them has
lost the write silently, so an absent member is awaited unless all others are confirmed. Reasoning found this, and no seed did.
That fix settled the write once the absent member was given up, which seed 66042 showed to [lose data](bugs/corrupt-write-of-one-replica.md).

A stripe's record keeps 8 abandoned members, and a ninth replaced the latest. A takeover that needs two then waited for ever, because
each of its entries replaced the other. That took five takeovers in a row without the same two members, and showed in 2 seeds after the first 39,000
had passed. The record now drops an entry that is neither a member's first nor needed by the latest takeover.

## Admission

A store books what it takes over when the worst failure domain fails. For two domains, the exact figure needs a table of all pairs.
Twice the worst domain is an upper bound, but with five domains a witness shares three of the other four with its replicas, and it
would book 1.5 times its stripes. So the booking is the lesser of that and the sum over all members.

Each member counts half of a write against the caps, so only the first two get the flags for that. The shards' reports of shifted
service are halved instead, or a quorum of four would have a volume demoted for using its reservation.

## The restore and the salvage

A restore chooses a majority by the same ranking as before. It adds the other members only if every majority then has one with all
writes. A salvage keeps all survivors, and adds empty witnesses only until a majority exists. A first version kept one replica as it does
with two copies, which would have discarded the newer writes of a surviving witness.

## Tests

`keel_simulator --copies 3` has five to seven nodes. It injects 60% of its faults in pairs, lets two nodes lose data, and checks the
service with two nodes down. The first 39,000 seeds passed without a change to the protocol, which was a surprise, so the mutations of
`three_copies.toml` matter. The first seed that detects
each is 1 for two promises, 9 for two acknowledgements, 15 for `delta_base` at two replicas, 40 for two read confirmations, and 436 for a
witness that joins without a sync.

A model that had not written the code ran `run_faults.py --copies 3`, which kills, pauses, cuts off, wipes and rolls back pairs of
nodes, and directed overlaps with salvages, restores, drains and host crashes. They showed no wrong answer; a search for the literal 2
found [two wrong guards](bugs/two-members-count-as-majority-of-five.md). A deliberate bug in the merge of four or more partial writes
escaped 3 s of the default workload and was detected with `--hot-block-fraction 0.3`, so [the promise check](promise-check.md#both-back-ends-and-two-and-three-copies) uses that.

## Latency

`bench/scenarios/copies.toml` ran three times on five nodes with `--media ram --device-profile nvme --polling block`. Other work kept the
machine's 32 cores at a load of about 40, so only the medians mean anything, and no p99 budget could be judged.

| At 1,000 IOPS each | Two copies | Three copies | Ratio |
|---|---|---|---|
| Write p50, µs | 313, 297, 297 | 383, 362, 362 | 1.22 in each run; the target is 1.2 |
| Read p50, µs | 367, 354, 338 | 395, 379, 354 | 1.05 to 1.08 |
| Longest stall while two nodes are killed together and restarted, ms | | 4.5, 14.6, 7.5 | |

With blocking shards, each further member adds a wake-up.
Alternating phases were tried first, and gave ratios from 1.1 to 3.2, so the scenario runs both volumes at the same time.

On the rpc transport, at a load of 70, three runs gave 334, 375 and 261 µs against 285, 322 and 218: ratios of 1.17, 1.16 and 1.20. Nothing was
changed for that. `bench/main-job --copies 3` ran to its end there with two nodes killed together, but its generator was up to 20 ms late, so it says
nothing about the budgets.

On a quiet machine with pinned, polling shards and no steal time, two runs had a write p50 of 68.1 and 77.3 µs against 60.7 and 72.2: ratios of 1.12 and 1.07.
The ratio of reads was 1.01, and the longest request beside the two kills took 55 and 56 ms.

`bench/main-job --copies 3` **missed the budgets** there. At its `capacity_iops_min = 160000`, admission refused 105 of the 308 volumes, so the first run had
no aggressors and 17,900 IOPS. The second had 400,000, all volumes, and 175,000 to 452,000 IOPS beside aggressors. Their steal times were 0.3 and 3.3 s, and the
generator's p99 lateness at most 113 µs.

| Worst p99 ÷ budget at 70%; 30% reads | First run | Second run |
|---|---|---|
| Alone | 1.16; 1.25 | 1.25; 1.43 |
| Beside aggressors | | 1.29; 1.60 |
| Two nodes killed together, and started 2 s later | 11.3; 1.38 | 8.3; 8.3 |
| The longest request beside the kills, ms | 93; 118 | 77; 73 |

Ratios below 2 are the premium databases' bursts, which [wait for their client core](main-job-tail.md#the-table) and reach their budget with two copies too. The others are standard volumes' writes, with a p99 of 42 to 56 ms.
That resembles [the 40 ms that a bulk write waits for a killed node](flow-control.md#what-remains), but was not traced.
[A later run](../docs/performance.md#two-failures) on seven nodes also missed the budgets. No trace of a run with three copies exists.

## Caps and reservations

`test_caps.py` checks that a write counts once, with three members in the quorum and with four. For reservations, `keel bench` ran on five nodes with the slowed devices of
`run_load.py`. One backlogged volume had a reservation of 1,000 IOPS and a weight of 1, beside four with a weight of 1,000. One run each:

| Its writes a second | All nodes up | One killed | Two killed |
|---|---|---|---|
| Even load | 1,278 | 1,153 | 1,120 |
| 90% on one stripe, which changes every 2 s | 1,184 | 1,173 | 1,126 |

## The risk of loss

With 3,200 disks that fail independently at a rate of 1% a year, 32 are lost a year, and each leaves its stripes exposed for 68 minutes.
A disk has 10.85 TB of replicas and, in the placer's layout, 125 partner disks with two copies and 244 with three.

| Events a year | Two copies | Three copies |
|---|---|---|
| A partner fails during the rebuild | 32 × 68 min × 125 × 1% a year = 0.005 | 0.010, and nothing is lost |
| The last copy has an unreadable bit (10^-17) or fails too | 32 × 10.85 TB × 8 × 10^-17 = 0.028 | 0.010 × 8.4 × 10^-6 |
| Loss | 0.033 | 8.5 × 10^-8 |

Since [rebuilds are spread](rebuild-spread.md), the exposure is 19 minutes, with at most 160 and 320 partners. The same formulas then give
0.030 and 2.7 × 10^-8. With stripes of 48 GiB it is 14.7 minutes, with 213 and 426 partners that share one stripe each. That gives 0.030, and
0.0038 × 4.3 × 10^-6 = 1.6 × 10^-8. The figures for a power loss grow with the stripes, by a quarter.

Correlated failures dominate both. The loss of 4 of 400 nodes at once destroys 20 of 30,000 volumes with two copies, and 0.1 with three.

## What remains

- [A million seeds without a failure](million-seeds.md). They take 14 core-hours with `--copies 3`. A seed takes 50 ms, and its profile is flat: no function has over 3.2%, and the ciphers have 18%.
- `bench/main-job --copies 3` misses its budget, already without a fault. That was not traced.
- One member of a stripe at a time may be in maintenance, and a drain waits while another member is down. Two would be safe.
- A stripe rebuilds two lost replicas one after the other. The controller assumes that the first intact replica is the source, while the
  holder takes the first in its quorum, so `rebuilds_per_store` may count a copy at the wrong source.
- If two stale replicas cannot store their syncs, reads wait and are not combined.
- A full witness that the quorum needs is not exchanged for the other one, unless that is already current.

Later entries cover [conversions](conversion.md), [the lost witness](witness-replacement.md) and
[the wait after a power loss](wait-after-power-loss.md).
