# A repeated detach left a stale replica that counted as clean

Script: repeated_detach_hides_stale_replica. Found by a model that tested the system.

While no controller answered, a holder failed over and wrote, and its detach failed. After the repeated detach the volume
counted as clean, and the stale replica was never synchronized.

The first detach destroys the holder with its final report. The second has no stripes, and the controller kept the state
from before the outage.

A detach without stripes now marks them as not clean. It is also not releasable, which by now starts a repair lease in any
case. The volume shows as degraded for about a second.

The test is `AttachmentsTest.DetachWithoutTheHoldersReportLeavesNoStripeClean`.
