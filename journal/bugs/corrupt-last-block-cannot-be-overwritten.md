# A corrupt last block could be neither overwritten nor trimmed

Script: `corrupt_last_block_cannot_be_overwritten`. Found by a model that tested the running system.

**Symptom.** The size of a volume was not a multiple of 4 KiB, and its last block was corrupt on both replicas. Every
write and trim of that block failed with `EIO`.

**Cause.** A piece of less than 4 KiB first reads its block, and failed with that read.

**Fix.** If the read fails as corrupt and the piece covers all of the block that the volume has, the rest is zeros.
Skipping the read always would be faster, but would erase bytes if the holder's size were ever too small.

**Cost.** None.

**Test.** `CorruptLastBlockTest.WriteOrTrimOfAllItsSectorsClearsTheError`.
