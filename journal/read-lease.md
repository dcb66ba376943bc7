# A read lease that survives a stopped clock

## Problem

A read goes to one replica, which may not have heard of a takeover. The holder therefore checked a 2 s
lease on its own `CLOCK_BOOTTIME`. That clock counts a suspend, but a hypervisor can stop it together
with the virtual machine. The simulator's pauses all had a running clock, so it never saw this. With a
pause that stops the clock, 20 of the first 7,570 seeds read old data.

A second path needed no partition at all. A read directly behind a write of its blocks took that
write's data without any message, and the write's replies can wait in the socket during the pause.

The lease was also expensive for a quiet volume. Each stripe had its own, only explicit renewals
extended it, and it needed both members of the pair.

## Options

| Option | Verdict |
|---|---|
| A second member confirms every read | Needs no clock, but a read takes 4 packets: 4.0 for each request at 70% reads, instead of 2.6. Not built |
| A replica refuses reads once it has not heard from the holder for 2 s | A stripe of a volume with 5 requests a second and 32 stripes is that silent before most reads. A request that was sent before the pause also restarts the 2 s. Not built |
| The replica hands out a timestamp, which the holder returns after a renewal | Safe, but the timestamp must be under 2 s old, so again nearly every read of a quiet volume needs an exchange first. Not built |
| The holder computes the lease's end on the replica's clock (chosen) | Below |

Every reply carries the shard's time. The holder extrapolates from a reading that arrived *before* the
lease started, less 1/64 for drift. A holder's clock that stood still makes the result too early, never
too late, so the reading may be 30 s old. The replica refuses a read that arrives after the end. The
holder then takes a new reading, renews with two members, and so learns of the takeover.

The newest reading would be wrong: one member's reply from before the pause and the replica's from
after it would make a fresh lease. A scripted schedule covers that.

A read that has its data from a write now sends a read of no blocks, which touches no media.

## One lease for the volume

Two members of any one stripe renew the lease for all stripes, and every reply to a read or write
counts. A new holder in turn starts its wait only when it has promises for all stripes.

Packets for each request beyond the requests and their replies, at 5 Poisson requests a second on
simulated time (`epoch_check_test.cc`, 2,000 requests; the three nodes share packets, so a fleet has more):

| Stripes | Reads | A lease for each stripe | One lease, renewed by every reply |
|---|---|---|---|
| 4 | 70% | 1.31 | 0.07 |
| 4 | 100% | 1.16 | 0.17 |
| 32 | 70% | 2.60 | 0.25 |
| 32 | 100% | 3.31 | 0.43 |

With 32 stripes, these include the channels that close after 30 idle seconds and open again. The gains
of the two changes were not measured separately.

The cost is availability in one case: after a forced attach while one stripe has lost two members, the
other stripes serve reads but no writes. Such an attach never completed before either, and a volume is
dealt to its stripes in 64 KiB chunks, so no file system runs on part of them. Letting a stripe write
once both its replicas have promised looks safe, and is not: an earlier holder may still know a replica
that has been replaced since.

## What remains

The holder's clock and the replica's may not both stop. No lease can cover that, only the first option.
[Every read is now confirmed](bugs/paused-machines-read-old-data.md), and this lease is gone.
