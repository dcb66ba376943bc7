# A read that was answered during a swap still waited after it

Script: `answered_read_waits_after_swap`. Found by a model that tested [the confirmation of reads](paused-machines-read-old-data.md), which caused it.

**Symptom.** The swap of a dead replica was pending, and the witness was paused, so a read rightly waited. After the swap,
writes completed, but the read waited until the volume's next read.

**Cause.** The replica and the candidate had both answered, but during the swap the candidate counts only together with the
replaced member. Only a new answer makes the holder count again, and it asked no member that had already answered.

**Fix.** A new membership makes the holder forget which members have answered. Its overdue reads then ask all members again.
Forgetting can only delay a confirmation, so no argument about old answers under a new membership is needed.

**Cost.** Up to one more round of epoch checks for each change of the membership.

**Test.** `SwapReadTest.AReadThatWasAnsweredDuringASwapCompletesAfterIt`.
