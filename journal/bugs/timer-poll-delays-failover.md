# A program that polls on a timer fails over late

Script: `timer_poll_delays_failover`, found by a model that tested the library. It is open. Release 37dcc9b is worse: 9 s instead of 1 s at a tick of 100 ms.

**Symptom.** A program polled until there was no work, and slept for a tick. When a node was paused, its write took 0.7 s at a tick of 25 ms, 5 s at 250 ms,
and 21 s at 500 ms. It took 20 ms if the program spent the tick in `keel_wait`, and two to four ticks if the node was killed.

**Cause.** `HealthEstimator::check_silence` takes each gap between polls for a stall of its own core, and adds only about 5 ms of it to the node's silence.
The measured round trip includes the tick, so the thresholds grow with it too. In the simulation, the delay is 7 ticks after one write, and 19 after forty.

**No fix was built.** The rule keeps a paused client from evicting healthy replicas. To count a gap, the estimator would have to know that the ping
had left before it and that the socket was read after it. That changes the failure detection of every client. The manual says to use `wait`.

**Test.** `TimerPollTest.SilentNodeDelaysAWriteByAFewTicks`, an expected failure.
