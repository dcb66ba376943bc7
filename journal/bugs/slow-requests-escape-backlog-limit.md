# Slow requests escaped the backlog limit

Script: `slow_requests_escape_backlog_limit`. Found by a model that tested isolation. [The fix for stuck requests](stuck-request-refuses-all.md) caused it,
and no release has it.

**Symptom.** Writes of 1 MiB took 335 ms each on a slow link. Accepted ones waited 8 to 15 s instead of 0.33 s.

**Cause.** Any request of 200 ms counted as stuck, and left the backlog. The volume then accepted another, which made the others older still.

**Fix.** No request counts as stuck for 1 s after a piece of such an old request has completed. A slow queue does that all the time, and a stuck request does not.

**Rejected without a trial.** Calling a request stuck only once a later one has completed: an overloading volume has no later one accepted. A bound in blocks: it
would still allow a backlog of seconds on a slow link.

**Cost.** A volume with both stuck and slow requests is refused what exceeds its reservation for up to 1 s after each slow one.

**Test.** `BusyTest.SlowRequestsThatMakeProgressCountAsABacklog`.
