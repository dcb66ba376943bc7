# A node's restart forgets its known corrupt blocks (open)

Found by a model that read the shard's code; a unit test reproduces it.

**Symptom.** A replica has a corrupt block that it cannot repair, because the other replica is down. After its node restarts, it reports no corrupt member until a
read or the scrubber meets the block again. Until then the stripe can count as clean, and a maintenance or drain of the other replica is accepted. No read returns wrong data.

**Cause.** `CorruptBlocks` is only in memory, and the scrubber resumes after the block.

**Not fixed.** No fix was built. Saving the scrub position no further than the first corrupt block would find only one member's blocks soon, and with a block that
is lost for good, each restart would send the scrubber back. A full fix needs a durable mark for each member, which changes the store format.

**Test.** `ReadErrorTest.RestartKeepsTheReportOfACorruptBlock` is an expected failure.
