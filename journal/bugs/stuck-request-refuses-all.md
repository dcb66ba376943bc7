# One waiting read made the library refuse all other requests

Script: `stuck_request_refuses_all`. Found by a model that tested isolation. 37dcc9b has it too.

**Symptom.** A read of 64 KiB waited for a corrupt block whose other replica was down. Reads of intact blocks, retried after each
`retry_delay`, completed 277 times in the first second and never again.

**Cause.** The holder took the waiting read for a backlog. Its 16 blocks exceeded 30 ms of the reservation, and its age was that of
the queue. Only conforming requests would have passed, and the retries alone exceeded the reservation.

**Fix.** Up to 32 requests that are older than 200 ms count neither towards the backlog nor towards its age, unless they [make progress](slow-requests-escape-backlog-limit.md).

**Rejected.** Not charging refused requests to the arrival curve: an overloading volume would then get the conforming class.
Leaving out any number of old requests: the backlog of a volume whose shards have all stalled would grow without a bound.

**Cost.** Such a volume has up to 32 more requests accepted. A volume with more than 32 waiting requests is still refused
whatever exceeds its reservation, and retries count towards that.

**Test.** `BusyTest.RequestThatWaitsForItsDataDoesNotCauseRefusalsOfOthers`.
