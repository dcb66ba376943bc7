# ThreadSanitizer reported a race on a closed ring's descriptor

Found by CI, once, in the teardown of `test_volume_grows_after_a_lost_disk_and_a_claim_that_names_an_unknown_store`. It passed 84 repetitions.

**Symptom.** Only the end of the report's first stack was kept. Its frame number and its offset in the report matched a single caller:
the `close` in `write_private_file`, on the thread of a node's `StateFile`.

**Cause.** ThreadSanitizer treats `epoll_ctl` as a read of a descriptor and `close` as a write, and forgets both when it sees the descriptor
closed or created. It sees neither liburing's close, a raw system call, nor `mkostemp`. A state file that got the number of a
destroyed device's ring therefore seemed to race with that ring's last `epoll_ctl`. The product had no race.

**Method.** A preloaded thread in each node created and closed temporary files continuously. It got this report in 2 of 16 starts, with the
calibration's ring as the other access. The lost half of CI's report may have named another ring.

**Wrong guess.** A descriptor used after its close: `strace` showed no `EBADF`.

**Fix.** `Ring` closes its descriptor through libc. A suppression for `Watch` would also have hidden real uses after a close.

**Cost.** None.

**Test.** `RingDescriptorTest`, which gets the report under ThreadSanitizer without the fix.
