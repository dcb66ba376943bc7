# A second poll, or a second context, starved a program's completions

Scripts: `poll_after_submit_starves_gate` and `second_context_hides_pause`, found by two models that tested the library. Both are cases
that [the catch-up after a pause](bug-timer-poll-stalls-volume.md) missed.

**Symptom.** A program whose tick is poll, submit, poll, and a sleep of 25 ms completed 55 of its 160 requests a second. A thread that
spent its tick in another context's `wait` fell behind too.

**Cause.** The second poll left a job, so the sleep counted as a stall of the core, which the completion gate excludes. A sleep inside
another context did not count as a pause of the thread.

**Fix.** The end of a call tells the scheduler that the following gap is no stall, and a sleep in `wait` is a pause for the thread's
other contexts. The first change alone left the second case with latencies of 12 s. The first script now has at most 51 ms, also with
`--other-context`. The second script was not run again.

**Cost.** One reading of the clock in each call.

**Test.** None in the suite. A test with the same tick on a volume capped at 200 IOPS also passed without the fix, and was dropped.
