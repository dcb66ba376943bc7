# Small writes waited behind their volume's large writes

Script: `small_requests_wait_behind_own_large_write`. Found by a model that tested isolation.

**Symptom.** Beside six writes of 4 MiB a second, within the reservation, a premium volume's 4 KiB writes had a p99 of 2.6 to 4.5 ms.

**Cause.** The pipeline issued all slices of a request before the next request, and a stripe completes writes in order.

**Fix.** A small conforming request passes queued large ones that it does not overlap. A large request issues a slice after 64 have passed it, so it cannot starve.
For 500 ms after a small request, large conforming writes keep only two chunks for each stripe in flight. That limit ends for a write that has waited 20 ms, so it
cannot take the reservation on slow disks.

**Cost.** Such a large write takes up to 20 ms longer. A small request still waits for the bytes of a large one ahead of it on the same NBD connection, and behind
large completions that the completion gate holds.

**Test.** `ClientCoreTest.SmallWriteOvertakesOnlyTheLargeWritesThatItDoesNotOverlap`. Before, the small write completed with the large one.
The budget itself is not confirmed on real processes: no idle CPUs were available, and the script's control missed it too (6 ms).

**What remains.** Through NBD, the script has a p99 of 1.14 ms. A request's header follows the whole payload of an earlier write in the same stream, so no server can
see it sooner; only a second connection or smaller writes avoid that. `LargeWriteTest` is the expected failure.

**A failed attempt.** The server submitted every write in chunks as they arrived, as it does when memory is short. That passed the test, which then waited for any
submission, but the read came even later, because each chunk waits for the one before. The attempt is undone, and the test now waits for the read. The table has the
time from sending a 4 MiB write and a 4 KiB read to the read's reply: medians of 100 in two runs, with a Python client on an overloaded machine.

| Server | Time |
|---|---|
| Keel | 4.6 and 5.0 ms |
| Keel with writes in chunks | 29 and 32 ms |
| One that discards the payload in a single `recv` | 2.5 to 2.8 ms, and never below 1.4 ms |

So even a server that did nothing would miss the premium budget there.

| Rejected | Why |
|---|---|
| Peeking beyond the payload | A Unix socket holds about 200 KiB, so the client has not yet sent the small request's header |
| A smaller maximum request in the handshake | QEMU would split and interleave its writes, but libnbd refuses a larger request, so programs that follow the manual would fail |
