# A program that polls on a timer cannot reach its cap

Script: `timer_poll_misses_reservation_near_cap`, found by a model that tested the library. It is open, and release 37dcc9b has it too.

**Symptom.** With a poll every 50 ms, a volume whose reservation and cap were 2,000 IOPS completed 805 of 1,200 reads a second. With a poll every 10 ms,
or a cap of 16,000, it completed all of them.

**Cause.** The submission gate keeps a burst of 2% of the cap, which is 20 ms. The rest of each tick is lost.

**No fix was built.** The burst is what bounds the excess over a cap in any second, so a larger one would trade this for inexact caps. The manual says to use `wait`.

**Test.** `TimerPollTest.VolumeWhoseCapIsItsReservationGetsIt`, an expected failure. It passes with a tick of 10 ms.
