# Overlapping requests stalled a client core

Scripts: `hot_block_stalls_agent_core`, `overlapping_requests_stall_agent_core`. Found by models that tested isolation.

**Symptom.** With 1,024 requests in flight for one block, or block status requests over a thousand writes, a neighbor's p99 was 100 to 240 ms.

**Cause.** Each completion searched again for the conflicts of every blocked piece that overlapped it. A batch of replies cost O(n³) comparisons, in one step that
the core's scheduler neither bounded nor counted.

**Fix.** A blocked piece waits in a list of its latest conflict, and searches again only when that completes, or starts if both are writes. That alone would
leave one completion to start and encrypt a whole window of writes. So a job of the core does the searches and the starts, in steps of 20 µs. The first search
of a piece is charged to the volume's next slice.

**Cost.** A piece that was blocked starts one poll later. A search is still linear in the pieces of its chunk, but its own volume pays for it.

**Tests.** `ClientCoreTest.RequestsForOneBlockAreComparedAFewTimesWithEachOther` and `SpanningRequestsAreComparedAFewTimesWithEachWrite` allow 40,000 comparisons.
The former algorithm needed 530,151 and 1,004,950.
