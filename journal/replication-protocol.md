# From the replication model to running code

The protocol came with an executable model of one stripe: single-block writes, and a network that drops,
duplicates and reorders. These are the decisions that the model did not make. Except for the cipher, they
were made by reasoning, and only the chosen option was built.

## No resends within a view

The model resends every unanswered message on a timer. On TCP a request is lost only with its
connection, so the holder instead treats any reset or refusal as "this view is broken" and proposes a new
one, possibly with the same pair. The view change already replaces both tails with the holder's
unsettled writes, so it is a complete resend. That left one recovery path instead of two, no timer per
request, and request identifiers that only need to be unique within a view. The price is one extra
commit after a reset that could have been resumed.

## `accept` in several frames

An `accept` carries up to 4 MiB and must be atomic. One large frame would hold a shared connection for
milliseconds and need a 4 MiB receive buffer. So each write travels as an ordinary `stage` frame under the
credit window and the volume's scheduler class, and `accept` only names their count.

## A sync lists before it pulls

In the model the source sends every block above the target's `settled_through`. Written that way,
forwarding gains nothing: the forwarded blocks are above `settled_through` too, so the next sync copies
them again, and an interrupted sync starts over. Options:

1. The target sends what it has with each pull. The source then does the comparison, on a node that is
   already carrying the failed node's load.
2. The source lists extents and sequences, the target compares them with its own listing, and pulls the
   difference. One more round trip for each 256 extents, which is pipelined with the pulls.

The second was chosen. It also needs only two store operations, `list` and `read`, which then serve block
status, scrub and repair as well.

The pull repeats the *holder's* `settled_through`, not the target's. With the target's, the last sync of
a view change can reach the source before the holder's own message does, end just short of the holder's
`settled_through`, and fail the view.

## Failure detection for each connection

A ping for each stripe would cost 900 pings where one says the same. So liveness belongs to the
connection, and the stripe-level message (`renew`) remains only for the read lease. A connection that
misses its timeout is marked silent but stays open for 3 s: closing it would turn each false alarm on an
overloaded machine into hundreds of handshakes, which cause the next false alarm.

## Members are created by their first capability

Having the controller create members on three nodes would put nodes on the path of `volume create`, and
fail while one is down. A shard that creates any member that a valid capability names is unsafe, though:
a member that was swapped out and deleted could be created again by an old holder's capability, without
the promise that had fenced that holder. So a capability carries the etcd revision at which it was issued,
a store records the revision of the last member list that it applied, and it creates a member only for a
newer capability.

## Space is checked before a write has a sequence

A sequenced write cannot be withdrawn, and trims are sequenced behind it, so a member that refuses a write
for lack of space would block the trim that frees space. Hence the `full` flag, raised while the store
still has room for one credit window of each member, twice (a view change stages beside the old tail).

## A reply reports the state of its commit

The holder marks a member as lost if it reconnects with less than it had confirmed. A reply that is built
when its commit completes would include settles that happened since and are not durable, and an ordinary
crash would then look like a rolled-back disk. So the state is captured when the commit is requested.

## The order of the client's loop

The read lease is checked against the time at the start of a poll. If a completion callback submitted a
read and the same poll sent it, a pause in between would let the read start under an expired lease. The
engine therefore issues first and receives last: whatever a callback submits waits for the next poll and
its fresh time. The same order makes the takeover's wait start after the promises arrived.

## Cipher library

AES-256-XTS of one 4 KiB block with a new tweak, on a Zen 5 core, three runs of 200,000 each: libgcrypt
1.10 takes 771 to 787 ns, OpenSSL 3.0 takes 1,411 to 1,445 ns. That is the largest single cost of a
request on the client, so the second dependency is worth it.
