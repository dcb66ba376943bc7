# Why weighted shares were off

`bench/rates --cases weights client-core` gave errors of 1% in some runs and 20 to 690% in others. The
scheduler was right in all of them. A trace of each volume's time showed three other places for the queue.

## In the load generator

Volumes of depth 512 had 12 to 48 requests outstanding. The client issued more in one poll than the generator
submitted, so the generator's round robin set the rates. A worker with only closed loops now submits up to
four times as much. On 8 vCPUs, the error went from 350 and 569% to 9, 12 and 57%.

## Behind a growing store

A new store grows by what is overwritten before its first checkpoint. While growth lags, writers above their
reservation pause, and all paused equally long. Two changes, with growth throttled to 30 MB/s so that it
repeats (4 nodes, `--slowdown 2`, 30% reads, the first 1.5 s):

| Variant | kIOPS | Largest error |
|---|---|---|
| Before | 48, 61, 45 | 378%, 392%, 419% |
| Pauses are divided by the weight, relative to the heaviest writer | 72, 73 | 76%, 71% |
| A checkpoint starts after 2,048 updates while growth lags | 213, 252 | 219%, 213% |
| **Both** | 385, 170 | 30%, 41% |

The rest of the error is probably the time in which the store has no space at all: every window fills then,
whatever its weight. The store cannot tell overwrites from first writes before a checkpoint, and for those an
early one is wasted, so the threshold is 4,096 updates, or a sixteenth of the usual number if that is more.

## On one client core

If only some client cores are saturated, shares are exact within each and differ between them: 5,800, 11,700,
23,300 and 93,000 IOPS on the core that also served the victims, against 9,500 to 136,000 on another. No
shard can correct that. [reservable-iops.md](reservable-iops.md) made such a core faster.

## In the credit of heavy flows

With eight nodes, the error later grew to 15 to 72%. The first guess was that the bottleneck moves between shards, which
releases the light volumes' backlogs. It does move. But with [short backlogs](busy-by-time.md#volumes-of-different-weights),
weights 1, 2 and 4 got 96, 180 and 347 kIOPS, and weight 16 only 62.

An idle flow resumed at the virtual time less its own credit. That credit is capped at 2.56 ms of service, so in virtual
time a flow of weight 16 had a quarter of a lighter one's, and waited until all of those had used up the difference. Of two
flows that resumed together, weight 4 got 388 requests and weight 16 got 12. Every premium volume has that weight.

The virtual time now trails each served flow by *that* flow's credit, and every idle flow resumes there. The cap still bounds
how long a backlogged flow is postponed. Single runs at 30% reads:

| | Largest error without victims; with them |
|---|---|
| Before | 24; 74% |
| **One tag for resuming** | 17; 14% |
| The same without `busy` | 3; 20% |

The rest is probably the moving bottleneck: a shard that the heavy volumes have left serves the light ones, and keeps no debt.
