# Repeated reads were missing from the dirty log

Script: `repeated_read_not_logged`. Found by a model that tested live migration with QEMU and a scripted driver.

**How it showed.** The source's agent restarted during a migration's copy phase. All 32 repeated reads completed, and after
the migration their buffers had the content from before the read.

**Cause.** QEMU starts all queues, then sends the dirty log, and then enables the queues. Recovered requests did not wait for
the last step, and so completed before the log was mapped.

**Fix.** They start when their queue is enabled, or when the front end stops it, which needs them complete. A restart's pause
grows by the rest of QEMU's setup.

**Test.** `SessionTest.RecoveredRequestWaitsUntilItsQueueIsEnabledOrStops`.
