
## Samples that include a repeat

At 30% datagram loss, 4 of 300,000 simulator seeds had a read that never completed. A timed frame's round trip
included the wait for its repeat, which is three times the estimate. Such a sample is not late, so the estimate fed
itself up to its maximum of 500 ms, and no read lease lasted for the renewals. Following Karn's rule, a frame that may
have travelled in a datagram now gives no sample once the stream or a sign of loss has delivered anything. In a
simulated network with that loss and a round trip of 1 ms, the longest of 12,000 writes fell from 1,756 to 146 ms.
