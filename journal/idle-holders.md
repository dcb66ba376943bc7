# What idle volumes cost the controllers

## Problem

`bench/fleet --nodes 16`, with 1,200 volumes and 80 clients, showed that an idle node already met its
targets: 0.36% of a core, 53 MiB and no connection. The control plane did not. Each idle volume repeated
its lease report every 0.65 s, 586 bytes a second, and each report needed a linearizable read of etcd.
Idle, the controller used 31% of a core and etcd 30%, against 11% and 14% without volumes.

## Reports

| Option | Idle traffic of a volume |
|---|---|
| A longer period | Falls in proportion, but the period bounds how soon an update takes effect |
| A list of identifiers in place of reports | About 30 bytes a second, by calculation |
| A session for each holder, with a queue of changes | None, but it is state that a controller failover loses |
| One digest for each holder (chosen) | None. The controller computes it from its cache |

The digest covers what a report would change or return. A holder takes it first, reports all its leases
if it differs from the last, and only then remembers it. The value is opaque, so two clients with the
same holder name cost each other only further reports.

## The wrong guess

The first version answered the digest linearizably, like every other request: reads of etcd are batched,
so they looked free. With 400 nodes, heartbeats move the revision all the time, so each poll also waited
for the cache, on one of the API's 512 threads. At 800 clients, a `volume show` took 1.8 s and attaches
fell to about 15 a second. From the cache, a status took 0.05 to 0.16 s at 700 to 1,200 clients, and
attaches ran at 240 a second. These are single runs on 9 CPUs that were also compiling.

A stale digest delays a grant or the notice of a fence. Shards fence by themselves, so it cannot allow a
write.

## Connections

cpp-httplib holds a thread for each open connection, so above 256 connections the server closed each
after one request. For 400 nodes' usage reports, that was 1.4 of 2 cores
(`experiments/usage_audit_load.cc`). Idle connections now wait in epoll, and httplib only parses and
routes. The gain of this change alone was not measured.

## Two smaller limits

- With 50 concurrent creates from one address, a node listing from that address was refused for 10 s: it
  needed room for its whole cost, and the cheap requests never left any. A request now starts whenever
  its caller is below its share.
- A restarted agent resumed its leases one at a time, and now uses eight threads. This was not timed.
