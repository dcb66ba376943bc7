# A short read outage makes the scrubber skip the rest of its pass

Script: `read_outage_skips_scrub`, found by a model that tested the store. 37dcc9b has the bug too.

**Symptom.** After a disk has failed its reads for 3 s, the pass counts as complete, and a corrupt block is not found within `scrub_interval`.

**Cause.** A listing returns the blocks below an unreadable map page as lost, without data to read, and costs no time. The scrubber advanced past them as fast as the reads failed.

**Fix.** The scrubber repeats a listing that had a temporary error each second, for up to 30 s. Consecutive failed listings share that timeout, so neither a bad page nor a
failing device stops the pass.

**Limits.** An outage of more than 30 s still skips blocks, whose ranges are then reported as corrupt. Blocks that were listed before the outage are skipped, at the
normal rate, if their map page leaves the cache during it.

**Cost.** Each unreadable map page delays the pass by up to 30 s.

**Tests.** `ScrubReadErrorTest.PassContinuesAtItsPositionAfterAReadOutage`. The two tests after it check that lasting errors do not stop the scrubber.
