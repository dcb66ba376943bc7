# The fio engine stopped polling after `busy`

Script: `fio_busy_stops_polling`. Found by a model that tested the clients.

**How it showed.** A standby got a read while fio held the volume. The read never completed, and fio spun without I/O until its runtime ended.

**Cause.** During a handover the volume answers `busy` with nothing in flight. fio then repeats the submission without asking for completions, and only that polled the context.

**Fix.** In that case the engine calls `keel_wait` for the retry delay. It has no cost.

**Test.** `test_job_hands_the_lease_to_a_standby`.
