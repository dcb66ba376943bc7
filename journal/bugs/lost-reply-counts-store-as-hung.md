# A lost reply to a heartbeat made a working store count as hung

Found by a model that reviewed the retry in the installation test's `mount_volume`.

**Symptom.** In an emulated guest with a slow controller and etcd, `keel volume create` failed with "insufficient
capacity", although all three nodes were running. Pausing a controller and its etcd for 0.3 to 0.9 s at a time showed
that once in 35 creations, and in other runs a status of "is hung; check its device". A proxy that delays one node's
replies by 0.2 s and drops one of them shows both: five such losses gave 13 refusals and 14 wrong statuses.

**Cause.** A store shows that it works by persisting the generation of the last reply. If that reply is lost, the node
waits 3 s for it, and its next heartbeat repeats the store's report. The store was then silent for `node_timeout`, while
its node was up. The guest's log has such failed heartbeats, but does not prove that this was its cause.

**Fix.** A store of a node that is up counts as hung only from its third repeated report. Until then it is neither up nor
down, so a creation that needs it gets `unavailable`, which the command retries. The proxy now causes no refusal.

**Wrong guess.** That a slow etcd made the node itself count as down. Pausing only etcd, or only the controller, caused no
such refusal in 280 creations.

**Cost.** By calculation, three heartbeats take 3 to 4.5 s with the defaults, which is within `node_timeout`. With a longer
`heartbeat_interval`, a hung store is named later. `replacement_timeout` counts as before.

**What remains.** Three lost replies in a row still look like a hung store. A controller also cannot see a heartbeat that is
stuck in its TLS handshake, so the installation test still repeats a creation after this one refusal.

**Test.** `NodesTest.StoreIsNotHungAfterTwoSlowHeartbeatsWithoutAReply`.
