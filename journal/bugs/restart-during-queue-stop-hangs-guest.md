# A restart during a queue's stop hung the guest

Script: `restart_during_queue_stop_hangs_guest`. Found by a model that tested migration.

**How it showed.** Under systemd, the agent restarted while QEMU paused a busy guest. The connection closed, the guest resumed before QEMU had
reconnected, and 23 of 32 writes never completed.

**Cause.** A session leaves its store when it receives a message. `GET_VRING_BASE` and `SET_MEM_TABLE` wait for all requests in flight, so
the session was outside the store for that whole time.

**Fix.** The session peeks at each message, and receives it only once the device can handle it. Until then the session is saved, and the
next agent finds the message in the socket. An orderly stop also saves at once, instead of 10 ms after the last message. Saving the
received message instead would have changed the layout of the store, which agents of different versions share.

**Cost.** One more system call for each control message. A crash within 10 ms of a message still closes the connection.

**Tests.** `SessionStoreTest.QueueStopThatWaitsForARequestGetsOneReplyAfterARestart` and `OrderlyStopSavesTheSessionWithoutTheDelay`.
