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
