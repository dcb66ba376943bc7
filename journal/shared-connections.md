# One connection for each shard, not for each volume

## The question

A connection for each volume and shard keeps one tenant from ever waiting behind another in a socket. A
connection for each client core and shard batches all volumes into one system call, and risks exactly that
head-of-line blocking. The starting design preferred the first. Both were built: frames name their channel,
so the two differ only in the key of the connection pool.
`experiments/connection-per-volume.patch` restores the option on the commit that added the patch.

## Measurement

`bench/main-job`, native API, with phases shortened to 3 s and 5 s, on an otherwise idle 32-vCPU EPYC guest,
alternately, three runs each. Each cell lists the three runs. The p99 is the worst well-behaved pool's, of
reads or writes, in microseconds; its budget is 1,000.

| Phase | Per volume: p99 | Shared: p99 | Per volume: kIOPS | Shared: kIOPS |
|---|---|---|---|---|
| Alone, 70% reads | 305, 305, 204 | 251, 187, 189 | 47 | 47 |
| Alone, 30% reads | 346, 518, 305 | 276, 212, 191 | 47 | 47 |
| Aggressors, 70% reads | 987, 954, 799 | 659, 522, 522 | 239, 233, 279 | 306, 366, 344 |
| Aggressors, 30% reads | 1,106, 1,044, 45,351 | 758, 659, 578 | 198, 180, 234 | 253, 265, 313 |
| Node killed, 70% reads | 11,207, 3,391, 4,948 | 856, 635, 569 | 193, 174, 213 | 233, 272, 285 |
| Node killed, 30% reads | 20,316, 3,523, 3,555 | 782, 733, 635 | 140, 144, 164 | 191, 209, 255 |
| Longest stall at the kill, ms | 48 to 86 | 12 to 16 | | |

The 45 ms of the third run was not investigated, and may be a stall of the machine.

## Why the guess was wrong

The shared connection was expected to win on throughput and lose on the tail. It wins both.

- Head-of-line blocking needs a queue in the socket. There is little: a shard reads everything into
  per-volume scheduler queues, credit windows make room for that, and the client's own scheduler decides the
  order in which frames enter the socket.
- With a connection for each volume, nearly every request of a slow volume costs its own `recv` and `send`
  on both ends. Those calls lengthen each loop iteration, and a request waits for several iterations.
- When a node dies, 300 connections are reset, and each reconnects and repeats the handshake by itself.

In this scenario victims and aggressors run on different client cores, as different compute hosts would, so
a victim shares its connection only with other victims. With `--mix` it shares it with aggressors too; a
connection for each volume was no better there either (`batching.md`).

That conclusion did not hold for bursts and large writes. Bulk volumes now move to a second connection
([priority-path.md](priority-path.md)).

## What it costs

TCP retransmission after a lost packet now delays every volume of that core on that shard. Loopback loses no
packets, so this was not measured.

## Congestion control

The test machine's default is BBR. Setting Reno on the sockets, three alternating runs each, changed the
worst write p99 alone at 70% reads from 194, 210, 163 µs to 165, 161, 167 µs, and the throughput beside
aggressors from 339, 345, 332 kIOPS to 345, 371, 348. That is within the noise between runs. It stays,
because the behavior should not depend on a host's default, and BBR shrinks its window to four packets
whenever it probes the round-trip time.
