# mClock and dmClock: what they guarantee and where they fall short

Sources:

- Gulati, Merchant and Varman, *mClock: Handling Throughput Variability for Hypervisor IO
  Scheduling*, OSDI 2010. Only its abstract and first page were available, so the mechanics below
  are those of Ceph's implementation.
- [ceph/dmclock](https://github.com/ceph/dmclock): `src/dmclock_server.h` at `101775e` and
  `src/dmclock_client.h` at `be763c4`.
- Ceph's [mClock Config Reference](https://docs.ceph.com/en/latest/rados/configuration/mclock-config-ref/),
  and section 11.3 of the Red Hat Ceph Storage 8 Administration Guide.

## The algorithm

The abstract's claim is proportional-share fairness subject to minimum reservations and maximum
limits. Each client has a reservation `r`, a weight `w` and a limit `l`, and each request gets three
tags:

    R = max(previous R + (rho + cost) / r, arrival time)
    P = max(previous P + (delta + cost) / w, arrival time)
    L = max(previous L + (delta + cost) / l, arrival time)

The server takes the lowest `R` that is due. If none is, it takes the lowest `P` among the clients
whose `L` is due, and moves that client's `R` tags back, so that service by weight does not use up
the reservation. A client that returns from idle has its `P` aligned with the lowest active one.

On one server, `rho` and `delta` are zero. In dmClock, the client counts its completions (`delta`)
and those of the reservation phase (`rho`), and tells each server how far both have advanced since
its last request there. Servers never talk to each other.

## What that guarantees

For a **backlogged** client, **on average**, while the reservations fit: at least `r`, at most `l`,
and between them a share in proportion to `w`. None of it needs the server's capacity, which is the
paper's point: that capacity varies. dmClock extends the three to the sum over servers, provided
that the client is honest and each server can carry the part of the reservation that lands on it.

## Where it falls short

Keel promises a p99 to volumes that are *not* backlogged, and caps in *every* second.
[scheduler.md](scheduler.md) has the measurements.

| Gap | Cause | Keel's answer |
|---|---|---|
| A client below its reservation still waits | `max(..., arrival time)` keeps no credit. A Poisson arrival that follows another within `1/r` is not due, and competes by weight. With 1 ms of credit, up to 27% of a victim's requests did | 100 ms of credit |
| Credit brings bursts | In tag order, clients with full credit run before one that has used some | Flows with credit take turns |
| Skew takes others' reservations | `rho` lets every client move its whole reservation to one server, whose reservation phase is then overloaded for everyone | A base share, booked on each shard, in a phase of its own |
| The client is trusted | A client that sends zeros gets `r` and `l` from each server | Counters never affect a base tag. Only the provider's hosts hold leases |
| The limit holds on average only | Servers learn of each other's service late, and a stall releases its backlog at once. With shard tags alone, the worst second was 1.10 to 1.31 times the cap | The lease holder paces submissions and completions |
| The increments are fragile | The counts in a lost request are lost. The client above includes a server's own completions, and the server adds `cost` again (the files are of different revisions); counting so gave 57% of the reservation under skew | Cumulative counters, from which a shard subtracts its own service |
| One limit, in one unit | A single `cost` feeds all three tags | Requests and bytes for limits, blocks for reservations, time for weights |
| Tags order only the queue that they are in | Red Hat's guide: mClock has no control over operations once they are in the sequencer. Ceph's reference warns that erasure-coded recovery reads bypass it | A bound on the cost outstanding in the media; recovery and scrub are flows too |
| Too slow for a polling core | Ceph's server takes a mutex, keeps requests in a `std::deque`, uses `double` tags, and scans every client when one leaves idle | Intrusive queues, integer tags, and a virtual time that aligns an idle flow in O(1) |

Red Hat's guide also says that Ceph uses mClock and not its distributed form, so it is no evidence
of how `delta` and `rho` behave in production.
