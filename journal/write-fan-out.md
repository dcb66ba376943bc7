# Client fan-out or primary-backup forwarding

**Problem.** The client sends each write to both members, and that limits one volume to about 300,000
writes a second. If it sent one copy to a primary, which forwarded it, the client would do less and
the storage cores more.

**Measurement.** `experiments/primary_backup.cc` has both designs on Keel's reactor, connections,
cipher and checksum, with four shards that copy each block to cold memory. Neither has a scheduler or
a map. The primary forwards before it stores. CPU time is that of the iterations that found work, for
each write. Three alternating runs on 8 CPUs of an EPYC guest whose other CPUs were busy:

| Load | Design | kIOPS | p50, µs | Storage CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| Depth 1 | Fan-out | 36 to 39 | 22.7 to 23.6 | 16.2 to 16.7 | 17.9 to 20.0 |
| | Forwarding | 26 to 32 | 29.9 to 34.0 | 21.6 to 23.6 | 8.3 to 11.5 |
| One client at depth 256 | Fan-out | 374 to 423 | 570 to 708 | 2.2 to 2.4 | 2.3 to 2.6 |
| | Forwarding | 630 to 641 | 393 to 400 | 3.6 to 3.9 | 1.5 |
| Four clients at depth 128 | Fan-out | 1,351 to 1,599 | 303 to 377 | 2.3 to 2.5 | 2.4 to 2.8 |
| | Forwarding | 1,034 to 1,056 | 453 to 487 | 3.6 to 3.7 | 2.2 to 2.5 |

The prototype's first figures were below the product's. GCC 12 had compiled its `std::ranges::copy`
from a span of `const std::byte` into a loop over single bytes.

**Choice.** Fan-out. Forwarding raises the peak of a single client core by half, and would meet the
goal of 400,000 writes for one volume. But it costs 50% more storage CPU and 40% more latency, and on
a real network a second round trip. No tier's cap is near one core's limit, and storage cores are
what tenants share. Forwarded writes would also share connections between shards with other tenants'
bulk traffic, and a failover would need the primary's cooperation.
