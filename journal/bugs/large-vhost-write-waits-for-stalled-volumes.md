# A large vhost-user-blk write waited for other volumes

Known from the design of the [memory budget](../agent-admission.md).

**How it showed.** While stalled volumes held a core's 256 MiB for ciphertext, another volume's write above 1 MiB waited without a limit, and so
did the requests behind it.

**Cause.** A write was submitted whole, and an export has only 1 MiB of its own.

**Fix.** If such a write gets no shared memory, and its export has no other write in flight, it is submitted in parts of 1 MiB, one at a time.
Parts end at block boundaries, so each block stays atomic. A closed connection gets no further part, and its successor repeats the
whole request. Exceeding the budget by one request was rejected, because that is 32 MiB for each export.

**Cost.** While the shared memory is used up, such a write takes a round trip for each part.

**Tests.** `RequestTest.LargeWriteDoesNotWaitForStalledVolumesWithoutLimit` and `SplitWriteEndsWithAFailureOrItsConnection`.
