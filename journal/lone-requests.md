# The cost of a lone request

With a client for each volume, requests no longer share packets, system calls or log blocks.
[Performance](../docs/performance.md#hundreds-of-clients) has the current figures: every p99 is within budget up to about
43,000 IOPS a storage core at 70% reads, against a target of 75,000.

## The roofline

A bare core that answers 300 peers over UDP serves 177,000 to 208,000 requests a second. At 70% reads a client's
request is 1.3 shard requests, so 43,000 IOPS is about 30% of that.

| A shard's CPU time | Share |
|---|---|
| Kernel | 60%. `sendmsg` alone is 40%, and on loopback includes the delivery to the client |
| Keel | 30%, in a flat profile with many cache misses |
| libc | 7% |
| CRC32C | 2.5% |
| Reading the clock | 0.5%; it was 5% |

## Stalls that were not CPU time

- **The log.** A lone write takes a log block. A small store has a small log, so it checkpointed continuously and paused
  its writers. On three nodes at 30% reads, 87,000 to 97,000 IOPS completed, and 149,000 with a log of 200 MiB. The log
  now grows when it is half full within a second of the previous checkpoint.
- **Store growth.** Stalls of 100 to 600 ms in a run's first phase were writes that waited for the store to grow after
  the prefill. Large writes now slow down when the store is behind, even if they conform.

## What remains

1. **Admission sells about 250,000 IOPS on four cores, and they deliver about 171,000 as lone requests.** Above that the
   cluster collapses, at 70% reads sometimes further than 0.1.0 did. Calibration should measure the lone cost. That would
   also refuse the main job's 190,000 reserved IOPS, until a lone request is cheaper.
2. A lone write still takes a whole log block.
3. Nothing is measured with 2,000 clients, or with 1% of the map cached.
