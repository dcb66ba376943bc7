# Block status requests delayed their neighbors

Script: `block_status_stalls_agent_core`. Found by a model that tested isolation.

**Symptom.** 64 block status requests in flight on a fragmented volume of 32 stripes took a neighbor's p99 from 3 ms to between 10 and 15 ms.

**Cause.** The last reply of a request sorted and merged up to 8,192 runs, which nothing counted, and one step could complete a batch of requests.

**Fix.** Each stripe's runs are already sorted, so a job of the core merges them, 500 in a step. It has the priority of the request, which is bulk above the reservation.

**Not built.** A higher cost at the dispatch: the cost is unknown until the replies arrive, and the step would stay as long.

**Cost.** A block status completes at least one poll later.

**Test.** `ClientCoreTest.LargeBlockStatusResultsAreMergedInSeveralPolls`. Before, several results were merged in one poll.
