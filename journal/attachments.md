# Attachments that outlive their leases

## Problem

An agent that reached no controller for 30 s during a drain lost its lease to the repair, although it
was serving I/O. It then failed every request until an operator attached the volume again. Replacing the
host's token had the same effect. And a running virtual machine could move only with a forced attach,
which failed its writes on the source and delayed those on the destination by 2 s.

Both have one cause: the end of a lease was the end of the tenant's disk. Now an *attachment* is named by
the epoch of its attach, and has any number of leases.

## Resuming after a repair

| Question | Chosen | Rejected |
|---|---|---|
| Is the holder alive? | Heartbeat replies name the volumes whose report is overdue, and each shard says when it last heard from their holders | Listing all active volumes in each heartbeat: about 1,200 identifiers a node and second at the fleet's size, by calculation, all written to etcd |
| Was the later lease a repair's or another client's? | Its views carry the attach epoch in the upper 23 bits of their counter | Asking a controller: a holder that another client has replaced would hang while none answers, and a restored database does not know. A new field in the member's state: a new store format |
| How does the holder ask? | With its ordinary report, whose answer has the next lease's grants | A second attach: after a lost reply and another repair, the holder's own epoch looks like a stranger's |
| What happens to requests in flight? | Their incomplete pieces go to the new holder, in order | Repeating whole requests: a finished piece of a large write would overwrite a later, acknowledged write |

Members store their promise anyway, so the encoding gives a restore its proof at no cost: the highest
promise names the attachment that may resume. It leaves 19 bits for the views of such a lease. Beyond
524,288 views the name is wrong, which matters only if the database is then restored and the holder makes
no claim. The holder is then fenced, as it always was before.

With resumption, the simulator's rule became stricter and independent of the database: a client may be
fenced only if another client's attach was committed after its own. A restore may also lose an attach that had
reached no member.

A snapshot's export is the exception. It has no data to repair, so if neither controllers nor shards hear
from it during a drain, it is deleted. A repair would keep a dead host's export, and so its snapshot.

An attach that ended a repair lease at first waited 2 s before its first write, like a forced one. The check of P6
found that: a volume that was attached during a rebuild had a p99 of 1.5 s. A repair serves no reads, so now only a
wait that the repair itself has not finished passes on.

## Live migration

| Option | Verdict |
|---|---|
| A command at the switch | A hypervisor switches by itself, and an extra round trip to an orchestrator adds to the downtime |
| The destination takes the lease with its first write | It reads before it writes, and a cancelled migration needs the way back too |
| The two agents talk to each other | A new authenticated connection between compute hosts, and the controller must issue the epoch anyway |
| The lease follows the requests (chosen) | A request in standby asks the controller, whose long poll wakes the holder. That completes its requests and stands by |

The last option needs no knowledge of the hypervisor. If the destination reads the disk when it starts,
the lease goes there and returns with the source's next request.

The two sides differ in one way. The destination never takes the lease by force, so a source that has lost
its controllers keeps running. The source takes it back from a destination that neither controllers nor
shards have heard for 3 s. That ends the destination's attachment: it may have writes in flight, and
repeating them after the source's own would reorder them.

The 2 s wait is skipped only if the previous holder has reported that its own wait is over. Otherwise an
early handover would let a third, still earlier holder read old data.

## Measured

`bench/migration`, one run with blocking threads on 6 CPUs of a machine whose load average was 50:

| A write waits for | Median | Longest | Before |
|---|---|---|---|
| A handover, 40 times | 69 ms | 109 ms | Over 2 s, and the source's writes fail |
| A kill and a start of the agent, 5 times | 264 ms | 296 ms | Over 2 s |

A restarted agent proves that its predecessor has exited by holding the lock on the same directory under
the same boot of the kernel. A copy of the directory proves nothing.

## Failures on the way

With requests on both hosts, handovers on real processes stopped after a few hundred. Two answers had
brought the same next lease, the second with newer grants. The holder ignored it, and the reporting thread
counted its grants as received. The simulator has no such thread, and passed.

The simulator's first runs showed repairs without end. They had a `holder_timeout` of 400 ms, below the
interval between reports, so healthy holders were suspended again and again. The timeout must be several
report intervals. Before resumption, the same setting would have failed their I/O.

Six of a million seeds reported a wrong fencing. In each, a delayed attach with `is_standby` committed after
a third client's forced attach. That client handed its lease over, and a restore fenced it, as it fences any
standby. The checker allowed this only for the source that the scenario had intended. It now allows it for
exactly the attachments that a committed transaction put in standby, so no longer for a source that kept its
lease. Resuming instead would be unsafe: the members' highest promise names the destination, and cannot
distinguish a handover from a forced attach.

## What a handover waits for

A handover is 4.5 commits of etcd on average, and 3 to 6 ms of takeover on the shards. With pinned cores on free CPUs, 100 handovers took
22 ms at the median and 30 ms at most. Without pinning, at a load average of 58 on 32 CPUs, 200 took 45 ms and at most 77 ms; the
slowest coincided with an `fdatasync` of 18 ms on etcd's disk. The runs above 100 ms were made while compilers shared the controller's
CPUs and that disk.
