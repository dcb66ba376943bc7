# A program that polled on a timer got no completions

Script: `timer_poll_stalls_volume`, found by a model that tested the library. Release 37dcc9b has it too.

**Symptom.** A program that submitted four requests and called `keel_poll` once every 25 ms got no callback for up to 30 s, at 8% of its
reservation. With a tick of 12 ms, it completed half of its requests.

**Cause.** A call took one step of the context, which serves one or two requests, so each call left a job. A gap of over 14 ms with a waiting job counts
as a stall of the core, and the completion gate excludes stalls from its time. With every gap excluded, the gate never opened again.

**Fix.** After its thread has polled no context for 0.5 ms, `poll` or `wait` goes on until there is no work, for at most half of the pause and 5 ms
(`PauseTracker`). The gap after such a call is no stall. If the time runs out, the gate at least counts that time. The script's longest gap is 59 ms,
for reads and writes, and all but the last ticks' requests complete.

**Rejected, without a run.** Counting the gaps in the gate would end the hang, but leave one or two requests for each tick. Repeating the step in every call,
or after each context's own gap, would let a busy context delay the others of its thread.

**Cost.** A call after a pause can take 5 ms instead of one step. A program that polls continuously takes one step as before, and reads no further clock.
Each round trip of a request still takes a tick.

**Test.** `CppApiTest.CallAfterAPauseLeavesNoWork`.
