# A node's outage became the round trip of the next connection

Found by the simulator, in 1 of 2,000 seeds with two copies (`--copies 2 --seed 100353` at commit 037ba92e).

**Symptom.** A node returned after 651 s. A holder's requests to it stayed unanswered for the remaining 125 s. One stripe stayed
degraded, and the controller cancelled the candidates of two others every 21 s.

**Cause.** A welcome does not say which hello it answers, so the client took the time since its first hello as the round trip.
That was 652 s, and the timeout 815 s. The next exchange usually corrects it. Here the only packet that arrived was the answer
to a probe of the MTU, which did not end the window's round. The requests that open the channels were unanswered, and no
timer repeated them or made the shard late. The keepalive waits for half a timeout too.

**Fix.** The handshake's sample is at most 1 s, so a loss in the first exchange costs 1.25 s. The hellos already back off to 1 s.

**Rejected.** The time since the last hello is too short on a path of more than 10 ms, and a base round trip that is too low starves
the window. A welcome that returns the hello's timestamp would give an exact sample, and repair that loss within milliseconds.
It changes the handshake's packets, and was not tried.

**A first test passed without the fix.** It dropped the probes of the MTU too, whose repetition a second later revealed the loss.

**Test.** `HandshakeTest.LongOutageBeforeTheHandshakeDoesNotDelayTheFirstRetransmission`.
