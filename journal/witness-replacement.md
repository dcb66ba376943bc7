# Replacing a witness inside the view

## The problem

With two copies, any two members down stalled a stripe until one returned, although in two of three cases one of them is the witness, and
the remaining replica has every write. A node's death during a rack's maintenance stalled about 194 volumes of 30,000.

## The rule

The holder cannot tell two dead members from two that serve a new holder. The control plane can, because every holder has its lease from
there. So the replica and a new witness accept a view in which nothing is acknowledged, and the swap, which is conditional on the lease
epoch, makes it a majority. The executable model had checked that order, and both reversals of it are mutations in `conversion.toml`.

| Question | Options |
|---|---|
| Who notices? | The controller needs `node_timeout`, 5 s. The holder knows within a ping timeout, and reports it |
| Who places the candidate? | The leader's next plan and the holder's next poll would take up to a second together. The report's own transaction does it, so the answer has the grant |
| When? | After 0.5 s with a request. Sooner would replace witnesses at each hiccup of two nodes, and an idle stripe needs nothing |
| Where? | The controller still takes the witness's node for alive, and its first choice could be that very store. So it avoids the witness's failure domain, or at least its node |
| During a rebuild? | A stripe has one candidate, and cancelling a replica's discards up to an hour of copying. That happens only once the controller itself sees the witness as down |

If a member returns first, the holder leaves the provisional view for it, so a controller that does not answer costs nothing.

## Detecting the stall

The first version asked the failure detector: no healthy quorum, and one member reachable. It met the 2 s on the old transport. The new one
judges a member by comparing it with a quorum, so with two of three silent it rates both as merely late for 3 s, and a real cluster stalled for
3.6 to 4.1 s. The simulated crashes still passed, and only a simulated partition showed the same. The candidate's grant also reopened the silent
channels, which made them look healthy for a moment; the request lapsed, and the controller cancelled the candidate.

Now a stall starts when both other members are late at all, and only a reply from one of them ends it.

## The restore

Until now, the members of the highest view were always a majority of the true membership. A provisional view whose swap never happened is
not, and a restore that chose its two members would leave the old replica and the old witness to an unknown holder. If it finds two
witnesses, it now prefers both replicas, even if one must resync. Reasoning found this, and no seed did.

## Result

`WitnessReplacementTest` checks the 2 s in simulated time, after a kill and after a power loss.
On a real cluster of six nodes, with a clean stripe and a machine load of about 60, a write through NBD waited 0.56 to 0.57 s in each of two kills
and two pauses of both members.

## What remains

The new witness copies everything above `delta_base` while requests wait, so after a long outage of the other replica the stall is that
copy's time. An attach cannot use this rule, because it does not know whether its one replica has every write.
