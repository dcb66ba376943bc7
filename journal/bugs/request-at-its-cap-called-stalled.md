# A request at its own cap was called stalled

Found by a model that tested the caps.

**How it showed.** One write of 6 MiB at a cap of 1 MiB/s made the bottleneck `stalled`, and counted as missed availability.

**Cause.** An interval's times cover only completed requests, so one without a completion said nothing about the reason.

**Fix.** An interval has `is_waiting_for_cap` if the submission gate was closed for most of it, or a served request waits at the completion gate.
A real stall is still reported: unanswered pieces fill the windows, and then no slice reaches the gate.

**Tests.** `CapWaitReportTest.OneLargeRequestAtTheCapIsNoStall` and `LargeRequestWithoutItsShardsIsAStall`.
