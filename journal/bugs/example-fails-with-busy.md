# The C++ example failed with `busy`

Script: `example_fails_with_busy`. Found by a model that ran the manual's programs under faults.

**How it showed.** `count_zero_blocks` printed `read failed: busy` when a node paused for 0.3 s.

**Cause.** It set a long `queue_deadline`, and took that to rule out `kBusy`. But the deadline covers only the volume's caps, and a volume above
its reservation is refused at 10 ms of backlog. The header said 15 ms.

**Fix.** The example retries after `retry_delay`. The headers and the manual now agree on that threshold, on what a callback may call, on the
threads, and on what the C interface lacks.

**Test.** `test_cpp_example_retries_busy_requests` causes the refusals with a low cap, which needs no timing.
