# A detach closed an idle connection while another still wrote

Script: `detach_closes_idle_connection_early`. Found by a model that tested forced detaches.

**How it showed.** A client with two connections saw the error on the idle one at once. A snapshot after that error had 23 of the 200
writes that the detached volume had.

**Cause.** Each connection kept its socket only until its own commands had ended.

**Fix.** A closed export keeps all sockets until the commands of all have ended. The listener still closes at once: a refused connection has
no requests, and a client reconnects only after it has seen the end.

**Test.** `TransmissionTest.ClosingTheExportEndsNoConnectionBeforeTheWritesOfAll`.
