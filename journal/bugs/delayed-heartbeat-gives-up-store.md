# A delayed heartbeat gave up a store, and a takeover lost its write

Found by the simulator, in 1 of about 350,000 seeds (6213683 at commit fa910e12).

**Symptom.** A node's disk was wiped, and its new store was rebuilt. The cluster then lost power, and the other replica lost
the end of its log. The takeover did not wait for the rebuilt replica, which had the only copy of an acknowledged write.

**Cause.** A heartbeat of the node's process from before the wipe arrived after the power loss. It lacked the new store, and
had no offline shard. That is how a formatted disk looks, so the controller gave the store's members up at once.

The first guesses were the proof that a stripe is unwritten, and a flag that the replaced member had passed on.

**Fix.** A missing store is given up at once only if each of the node's stores has reached the generation that the controller
issued to this process. A process that has ended cannot do that. The stale heartbeat can still start a rebuild, which
discards nothing before its copy is complete.

Refusing the heartbeats of earlier processes was rejected: a paused process may continue after its substitute has stopped.

**Cost.** A formatted store's members are given up one heartbeat later.

**Test.** `GivenUpMembersTest`.
