# Zeroing with `NO_HOLE` was not one request

Scripts: `zero_fill_overwrites_later_write`, `write_zeroes_complete_above_cap` and `zero_fill_ignores_raised_cap`. Found by models that
tested NBD's commands and caps.

**How it showed.** A zeroing of 8 MiB overwrote a write that was pipelined after it, and a disconnect left one block torn. Zeroings of 5 MiB
completed at 1.8 times the bandwidth cap. Two of them stayed stalled for minutes after a low cap was raised.

**Cause.** The export submitted pieces of 4 MiB, the size of its buffer of zeros, each at the end of the queue once the previous one had
completed, and cut them at any offset. So later writes passed them, and the short last pieces completed together. A piece's completion also
did not end the retry delay of refused commands, which came from the old cap.

**Fix.** A zeroing of up to 32 MiB is one request, which repeats one block of zeros. A longer one is cut between blocks, and its connection
starts no later request until it has completed. Each completed piece, and each change of the caps, retries refused commands.

**Cost.** Requests behind a zeroing above 32 MiB wait for it, as they do behind writes.

**Tests.** `ZeroFillDoesNotOverwriteALaterWrite`, `ZeroFillIsSplitOnlyAboveTheTransferLimitAndBetweenBlocks`,
`CompletedPieceOfAZeroFillEndsTheRetryDelay` and `ChangedCapsEndTheRetryDelay` in `TransmissionTest`.
