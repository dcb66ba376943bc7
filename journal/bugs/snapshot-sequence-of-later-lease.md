# The controller accepted any sequence for a snapshot

Found by a model that read the controller. It has no script, because only a modified client shows it.

A holder's report completes a snapshot, and gives its sequence for each stripe. A replica that forks a clone first
settles the parent up to that sequence. A host that reported a sequence of a later epoch could thus make a replica settle
the unconfirmed writes of the volume's next holder, after its own lease had ended.

A report with such a sequence no longer completes the snapshot, which then times out. A wrong sequence within the host's
own lease stays possible. It spoils only a snapshot whose contents that host chooses anyway.

The test is `SnapshotTest.SequenceOfALaterLeaseDoesNotCompleteIt`.
