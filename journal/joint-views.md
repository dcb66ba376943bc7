# Failing over while a swap is unanswered

**Problem.** The design lets a holder propose no view between its request for a swap and the answer,
because it does not know which membership a later holder will use. It calls this a small window. A fault
run hit it all the same: with etcd paused and one node cut off, two volumes stalled for the whole 17 s.

The window is not small. A move that is in progress when the control plane goes down finishes its sync
without it, asks for the swap, and then cannot fail over until the outage ends. With the rebalancer, some
move is in progress much of the time.

| Option | Result |
|---|---|
| Ask only directly after a controller has answered | Not built. It shortens the window to milliseconds for each swap, but a fleet makes many swaps, and an etcd that loses its quorum still answers reads from the controllers' caches |
| Let the members decide the swap, and tell etcd afterwards | Not built. A takeover would have to follow a chain of memberships, and the controller could not delete a member without asking |
| A joint view (chosen) | A view that needs the replaced member needs the candidate too |

A joint view has three members: the remaining one of the pair, the old member and the candidate. Seen
from either membership, it is an ordinary pair whose acknowledgements are a little late, so the takeover
rule is unchanged, and members know nothing of it. It took about 60 lines.

Two details were not obvious:

- Both the old replica and the candidate may be behind. They sync one after the other, because the holder
  tracks one sync.
- When the answer arrives, the candidate's link changes its slot. Replies of the joint view that are still
  in flight would then be counted for the wrong member, so the holder abandons the view first.

Swaps are answered within milliseconds in the simulator, so a new fault cuts the holder off from the
controller and from one node at 30% of the requests. With it, a failover that is not joint is detected at
seed 296. Acknowledging without the candidate needs a scripted schedule.

**Left.** If the controller applies the swap but its replies are lost, it deletes the old member within
seconds, and the joint view is impossible. A second recorder met that in 3 of 17 such episodes, and in none
of 49 with the controllers or etcd stopped.

A stripe whose replica is being moved waits for the answer with the witness in its pair, so a
failover then needs a sync. Moving through a joint *clean* view would avoid that, and the witness
altogether, at the price of three copies of each write while the answer is outstanding.
