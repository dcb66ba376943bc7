# A second poll, or a second context, starved a program's completions

Scripts: `poll_after_submit_starves_gate`, `second_context_hides_pause` and `short_wait_shrinks_catch_up`, found by three models that tested the library. The first two are cases
that [the catch-up after a pause](timer-poll-stalls-volume.md) missed.

**Symptom.** A program whose tick is poll, submit, poll, and a sleep of 25 ms completed 55 of its 160 requests a second. A thread that
spent its tick in another context's `wait` fell behind too.

**Cause.** The second poll left a job, so the sleep counted as a stall of the core, which the completion gate excludes. A sleep inside
another context did not count as a pause of the thread.

**Fix.** The end of a call tells the scheduler that the following gap is no stall, and a sleep in `wait` is a pause for the thread's
other contexts. The first change alone left the second case with latencies of 12 s. The first script now has at most 51 ms, also with
`--other-context`. The second script's longest gap is 65 ms.

**A regression of that fix.** Each pause replaced the thread's catch-up time. After a sleep of 40 ms and waits of 1 ms in two idle contexts, a third context
got 0.5 ms instead of 5, and completed 850 of 1,500 writes a second (the third script). A context now gets half of all pauses since its last call, and completes them all.
A sum alone was not enough: a context that alternates between threads would compare the sums of two threads.

**Cost.** One reading of the clock in each call.

**What remains.** By reading, a `wait` that spins in the other context is no pause, so the first context takes one step for each tick. One run of
that case on a loaded machine, where spinning falls back to blocking, passed with latencies of up to 452 ms.

**Tests.** `TimerPollTest` runs both ticks with a real engine and real shards on simulated time, and expects 788 of 800 requests to complete.
`SecondPollOfATickDelaysNoCompletion` completes 29 if `record_pause` does nothing, which is also a mutation.
`WaitInAnotherContextDelaysNoCompletion` completes 144 without the call of `detect_pause` after the sleep.
`ShortWaitsInOtherContextsKeepTheCatchUpTimeOfALongPause` got 0.5 ms with the regression.
`CoreSchedulerTest.RecordedPauseIsNoStallButTheNextGapIs` and `StallBeforeARecordedPauseStillCounts` test the scheduler alone.

`IoContext` reads the real clock, so the fixture repeats its calls, and no test covers the two calls in `IoContext` itself. A cluster test with the
same tick on a volume capped at 200 IOPS also passed without the fix, and was dropped.
