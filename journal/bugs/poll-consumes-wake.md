# `poll` consumed a `wake`

Script: `poll_consumes_wake`. Found by a model that tested the library.

**How it showed.** After `wake` and `poll`, a `wait` slept for its whole timeout.

**Cause.** `wake` only posted an empty task, which any polling ran, including that of an attach.

**Fix.** The task sets a flag that only `wait` clears. An atomic flag set by `wake` itself would let the waiter return and destroy the context
before the task is posted.

**Test.** `CppApiTest.OnlyWaitConsumesAWake`.
