# Background work that one volume causes

Figures are from an 8-vCPU EPYC guest with three nodes on `ram` with the `nvme` profile, before
priority requests existed (`priority-path.md`).

## Failed growth

The store accepted writes up to the device's *limit*, and their commits waited for the file to grow.
The limit is a guess at the file system's free space, so a node exited when it was wrong. Slow growth
also stalled every volume's commits.

| Option | Result |
|---|---|
| Wait until the space returns | The trims that would free it cannot commit |
| Reopen the store, as after a crash | The reserve for checkpoints was computed from the limit too, so the store may fail again |
| Accept writes only below the present size (chosen) | A failed growth leaves a full store. The dispatcher waits meanwhile, because a refused write costs a view change |

A misconfigured benchmark later filled a 29 GiB tmpfs at full speed. The clients got `no_space`, and no
node logged a failure of its store.

## A full log

Two victims ran beside two uniform writers with 3 GiB each and a map cache of 1 MiB. A checkpoint
prefetched only half a cache of leaves, and read the other 3,900 one at a time. The log filled.

| One run each | Victims' read p99; write p99 | Total IOPS |
|---|---|---|
| Before, 50% reads | 171 ms; 192 ms | 75,000 |
| After | 428 µs; 313 µs | 208,000 |
| Before, 10% reads | 165 ms; 184 ms | 50,000 |
| After | 416 µs; 264 µs | 161,000 |

"After" has the prefetch on every miss, the pause, the quota and the charges together; they were not
measured apart. The aggressors' own p99 is then 25 to 34 ms, which is the pause.

A faster checkpoint only moves the point at which writers outrun it, so they must be slowed. Weights
cannot do that: the scheduler gives away all idle capacity. A fixed pause is too short for 24 writers
or too long for one. The pause therefore grows as 1 ÷ (remaining room), and any number of writers
settle at the rate of the background work. One formula serves the log, the deltas, trims and growth.

## The cache

**Wrong guess:** that evicting by age times the volume's page count protects small volumes. A scan is
a thousand times faster than its neighbor, so the neighbor's pages are always old enough: it lost all
11 in `ScanDoesNotEvictTheMapOfASlowerVolume`. A strict equal quota would instead leave one busy
volume 1/75 of the cache. Pages within a quota are now evicted last, until they have gone unused for
262,144 insertions.

## The device queue

It counted the nominal cost of tenants' requests, but no checkpoint I/O, and a fragmented 64 KiB read
as one request instead of 16. It now also counts the device's actual requests. The victims' write p99
went from 586 to 358 µs at 50% reads and from 561 to 537 µs at 10%, but from 313 to 774 µs at 99%, in one
run each. That is within this machine's noise, so the change rests on the argument alone.

## Slices

The measured duration of one node's background slices:

| Load | Below 10 µs | 20 | 40 | 80 | 160 | More |
|---|---|---|---|---|---|---|
| Uniform overwrites of 6 GiB | 163,904 | 23,280 | 4,050 | 464 | 20 | 8 |
| First writes scattered over 256 GiB, trimmed every 2 s | 523,599 | 36,326 | 7,260 | 3,314 | 220 | 124 |

The last column includes the guest's own stalls, and probably page faults of the growing cache.
