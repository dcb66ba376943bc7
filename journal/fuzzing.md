# Fuzzing

**Problem.** Frames, blocks and pages have checksums, and a shard needs an HMAC before it parses a
request. Random bytes test only the first check of each parser.

**Design.** An input is a program. The `shard` target builds requests whose fields default to valid
values, and lets the input change any. The `store` target changes one field of a valid image and
repairs the checksums up to the superblock. For the `client` and for pulls, a proxy falsifies the
replies of real shards: a scripted shard would have had to implement the protocol before a holder
got past its takeover. The price is speed: 40 to 70 inputs per CPU second for the two targets that
start a cluster.

## Runs

Each process ran for 8 minutes on a machine with a load average near 100, and had under 4 minutes
of user time. The table has the last run, which continued from the corpus of an earlier 8-minute run
except for `shard`. Coverage is the lines that the final corpus executes, from `llvm-cov`.

| Target | Processes | Inputs | Lines covered | Of | Failures |
|---|---|---|---|---|---|
| `shard` | 2 | 22,132 | 1,297 of 1,379 | `node`, `wire`, framing, the member protocol | 0 |
| `client` | 2 | 13,685 | 2,076 of 2,141 | `client`, `replication`, `transport`, `wire` | 0 |
| `store` | 1 | 43,338 | 2,063 of 2,137 | `store` | 0 |
| `nbd` | 1 | 34,386 | 670 of 714 | `nbd` | 0 |
| `text` | 1 | 499,875 | 120 of 126 | units and endpoints | 0 |

These counts are small for a fuzzer. They show that no shallow fault remains, and no more. The
largest gaps are the scrubber (28 of 61 lines), which parses nothing, and NBD negotiation (139 of
163).

**The one finding** came in the first 10 seconds of `text`: `parse_endpoint` ignored everything after
a NUL in the host. Reading that code showed that it also accepted `1:1.2.3.4:5` as an IPv6 address.

## Removed checks

Each check was removed in turn, and the target started from an empty corpus with seed 1.

| Target | Removed check | Inputs until the failure |
|---|---|---|
| `shard` | At most 16 block indexes in `kPullBlocks` | 1,775 |
| `shard` | The `request_id` of a pull source's reply is in range | Not within 19,061; the corpus of the 8-minute run finds it |
| `client` | The `request_id` of a read's reply is in range | 130 |
| `client` | A reply has data for each block in state `kData` | 723 |
| `store` | A view's `staged_count` is at most the number of staged writes | 19,276 |
| `store` | A freed block is marked as mapped | 1,453 |
| `nbd` | A request ends within the volume | 3,358 |

**Wrong guess: that coverage shows a target works.** The first `shard` target covered 1,262 lines,
yet missed the first row in 2,870 inputs, and the first `client` target missed the fourth in 5,276.
The second version changed two things together:

- Invalid types, raw bytes and reconnects were as likely as requests, so a connection seldom lived
  for more than a few of them. Faults are now 1 step in 32, members start with data, and one step
  both arms a mutation and sends the request that triggers it.
- ASan does not see a read past a frame that stays in the shared receive buffer, or an index past a
  `std::array` inside an object. `_GLIBCXX_ASSERTIONS` reported four of the seven rows.

`ObjectPool` and `BufferPool` recycle storage, which hid any use after free. They now poison it.
That found nothing.

## Speed

libFuzzer's entropic schedule took 12% to 27% of the samples in a profile of corpus loading, and is
off. Replaying the 1 MiB logs of the restarted nodes was about a quarter of the `shard` target's
time, so its logs have 128 KiB. Clang 14 cannot compile coroutines with `-fsanitize=function`
("Cannot represent a difference across sections"), so the store is built without that check.

## What each target checks

| Target | Input | Further checks |
|---|---|---|
| `shard` | Requests of a lease holder with a valid capability, raw bytes, and falsified replies of pull sources, against three simulated nodes | A second volume never fails over, and has its blocks on both replicas after a restart |
| `client` | Requests, falsified replies of real shards, pauses, takeovers and replacement orders | A detach ends, and each request completes exactly once |
| `store` | Changes to the superblocks, log, checkpoint and map pages of a small store, usually with repaired checksums | The store reports damage, or can be read, written, checkpointed, reopened and emptied |
| `nbd` | Options, requests and raw bytes on three connections | The server neither spins nor keeps a closed connection |
| `vhost` | A guest's requests, changes to its rings at any time, the front end's messages, stalls and restarts | No byte outside the guest's memory changes, and no request outside the volume is submitted |
| `text` | Sizes, bandwidths, durations, CPU lists and endpoints | An accepted value survives formatting and parsing |
