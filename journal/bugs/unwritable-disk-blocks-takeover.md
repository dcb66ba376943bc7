# A disk that could be read but not written blocked a takeover for ever

Script: `unwritable_disk_blocks_takeover`. Found by a model that tested failing disks on the running system.

**Symptom.** After a power loss, every write of one replica's disk failed. The takeover waited for that member, as it
must, but the wait did not end after `replacement_timeout`. The status advised starting the node, which was up, or
removing it, which was refused. The wait for a third member is new, so 37dcc9b did not have this.

**Cause.** A failed shard opens its store again at least once a minute. Opening needs no write, so one heartbeat lists the
store before the write of its generation fails. The controller counted each such listing as a sign of work, and the
store's silence never exceeded a minute.

**Fix.** A store that is listed again counts as working only once its generation rises between two heartbeats that both
list it. A higher generation in the first listing is not enough, because a write whose flush has failed may be readable.
A new store and a new process still count at once; a node does not restart because of a failed disk. The status now names
the disk if the node is up.

**Cost.** A store that returns without a restart of its node counts as up one heartbeat later. It does not serve before
that heartbeat anyway.

**Test.** `FailedDiskTest.TakeoverStopsWaitingForAStoreThatOpensButCannotBeWritten`.
