# One hung controller got a healthy destination fenced

Script: hung_controller_fences_destination. Found by a model that tested migration.

An idle destination had the lease, and its controller hung just when the source sent a request. In 19 of 24 rounds the
destination was fenced, although it reached every shard and two controllers.

The manual gives a destination 6 s. The leader was meant to wait 3 s, ask for a report, and wait 3 s more. But the
source's request already asks for the report, so only 3 s were left, which is also the time that a client waits before it
tries the next controller.

The leader now waits 6 s from the request for a report. If the destination answers and still does not hand over, it is
asked again after 1 s, so the source gets the lease at most 7 s after the destination's last report.

After a destination's failure, the source's read took 6.2 s instead of 3.1 s. Its first write waits 2 s more, as after
any takeover.

The tests are `AttachmentsTest.SourceFencesASilentDestinationAfterSixSeconds` and
`SourceContinuesWithinEightSecondsIfTheDestinationFailsAfterOneReport`.

The first write then completed only after 8.5 s, until [that wait was removed](paused-machines-read-old-data.md).
