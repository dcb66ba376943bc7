# The load generator

## Problem

The headline figure is a p99 of some hundred microseconds on volumes that send 13 to 6,400 requests
a second, beside aggressors that send hundreds of thousands. fio's `nbd` engine is not open loop and
cannot drive the native API, and its verify mode cannot judge a read that is concurrent with a
write. So `keel bench` is our own, and its main risk is that it measures itself.

## Arrivals are drawn one at a time

A volume keeps only the intended time of its next arrival, and draws the following one when that
request gets a buffer. A stall of any length therefore takes no memory and omits no sample. A victim
sends its whole backlog even after the phase has ended: dropping it would remove exactly the slowest
samples. A unit test stalls a volume for the last 200 ms of a second with only 16 requests in
flight, and expects a p90 of 100 ms.

## Checking every byte

| Option | Result |
|---|---|
| Forbid concurrent requests to one block | Not built: under Zipf 0.99 the hottest of 4,096 blocks gets 11% of the requests, and their ordering is part of what is measured |
| A checksum in each block | Not built: a write would have to generate the block and then read it again |
| A pattern from a recurrence, `word += constant` | 0.32 to 0.34 µs to fill a cached block. We expected GCC 12 to vectorize it at `-O2`; it does not |
| A constant table XOR a mask of (volume, index, version) | 0.07 µs. **Chosen** |

With a transport that only copies memory, the whole generator costs 0.57 to 0.65 µs for a 4 KiB
request at depth 256, and 0.18 to 0.26 µs a block for 1 MiB requests (0.55 to 0.74 and 0.28 to 0.38
with the recurrence). So the table gains much less at depth than on cached blocks; we attribute the
rest to cache misses, since 256 buffers fill the 1 MiB L2 cache. These runs had at most one page
fault in a second.

The verifier keeps 32 bytes a block and no history. NBD does not order concurrent writes, so there an
acknowledgement only rules out the versions from before the block last had no write in flight. That
is exact without concurrent writes, and never accuses a correct server.

## Pools

A p99 needs 10,000 samples. One pool for a whole tier would hide a volume whose share of the samples
is below 1%, so pools are as small as the count allows. This also limits the skew across volumes: by
calculation, Zipf 0.99 would give the 255 standard volumes 1,250 IOPS together, or 2,250 writes in a
6 s phase at 70% reads. Zipf 0.5 gives 6,100 IOPS and about 11,000.

The small aggressors draw uniform offsets. With Zipf 0.99, 28 of their 256 requests would go to one
block, where the client runs them in order, and they would throttle themselves.

## Lateness, and two runs that measured the machine

The first run of the main job showed a p99 of 12 ms *without aggressors*. The generator's lateness
(p99 6 ms) showed that the product was not the only cause: other clusters had pinned their threads
to the same CPUs. `bench/main-job` now takes a lock. With the CPUs nominally free but a load
average of 68, bare spinning threads still lost up to 84 ms at a time, and the workers spent 1.2% to
2.6% of a run in the run queue, which is enough to decide a p99. So each summary line carries
`generator_lateness_p99_us`, and a run in which it is not small beside the p99 is void.
