# The controller with 100,000 volumes

`bench/control-plane --case fleet` on an 8-vCPU guest that also runs three etcd members and the load
generator. A run takes 7 to 12 minutes, so each row is one run, and differences below 20% mean little.
From the third row on, a simulation used one of the CPUs for part or all of the run.

| Version | Creations a second | Attaches a second | Attach alone, median | Restart and 30,000 attaches |
|---|---|---|---|---|
| At first | 10,000 volumes not done in 150 s | | | |
| Batched creations, member lists as changes, positional records | 405 | 908 | 21.5 ms | 64 s |
| 16 fresh stores for each member | 345 | 847 | 17.5 ms | 73 s |
| No read before an attach or a heartbeat; cheaper copies of bookings | 415 | 1,112 | 12.4 ms | 63 s |
| Load from 256 callers instead of 64 threads of one; the next page of a snapshot is read ahead | 315 | 1,739 | 10.2 ms | 43 s |

The last row's rates differ because of the load, not the product. Without its attaches, the restart
fell from 36 s to 25 s.

The changes of the second row came from arithmetic, and were not measured one by one:

- **Batches.** Every creation rewrites the admission record, so each took two round trips to etcd by
  itself. Up to 50 now share them. A refusal ends its batch, because it must not rest on bookings that
  may never commit.
- **Member lists.** A creation changes 27 stores, and each then got its whole list of 660 members: at
  1,000 creations a second, 320 MB/s of JSON. Each store's last 128 changes are now kept in memory.
- **Records.** Field names were half of a stripe's 360 bytes. With arrays, etcd has 430 MiB.

## Sampling

A search compared the first 128 stores of its transaction's random order. With batches, 1,300 members
went to the same 130 stores, which was uneven enough that the rebalancer moved 481 members of a fleet
that was still being filled. Each search now takes the next 16. I expected that to be faster too. It
was slower, because a batch now touches 1,000 stores, and the placer copies the booking of each.

## The chain of a batch

A batch of creations is a chain: read, plan, encode, commit, watch, decode, apply. Timers around each
link showed 32 ms of planning and 16 ms in etcd for 40 volumes. For 96 attaches, etcd took 35 ms and the
watch 15 ms. These are single runs on another such guest, which was faster:

| Version | Creations a second | Attaches a second |
|---|---|---|
| The last row above | 567 | 2,026 |
| [Batches wait for the cache](controller-overload.md) | 597 | 1,381 |
| Admission is checked only for a store that would win | 695 | 1,490 |
| Records are CBOR, with identifiers as integers | 848 | 2,309 |
| The loser of a conflict plans again without reading etcd | 809 | 2,271 |
| With TLS and the audit log; 8 stores for each member; a claim instead of the previous row; batches of 120 | 923 | 2,731 |
| Arrays instead of hash maps in each search. Unrelated requests were 20% slower in this run too, so it shows nothing | 782 | 2,356 |

- **Planning is cache misses**, about 2 µs for each store that is compared. With 8 stores, 300 simulated
  nodes are booked from 0.990 to 1.019 of the mean, and with 16 from 0.992 to 1.017.
- **CBOR** is the same library and the same field lists. A commit of 95 attaches fell from 35 to 13 ms.
- **Contention.** Callers spread over the controllers, which planned at the same time and discarded all
  plans but one. The smallest batch always won, so the p99 was 2.3 to 5.5 s. Letting the loser start
  first did not change that. A controller now claims the admission record before it plans, which
  replaces the read of `head`, and the p99 was 0.5 s.

The next batch could be planned on the uncommitted result of the last, which is not built.

## A silent first controller

The CLI is a new process each time, so it waited the whole attempt timeout: 3,037 ms. Sending the request
to a second controller after a delay would have duplicated every slow mutation. It now sends a probe with
a timeout of 30 ms, then 250 ms, and keeps that connection for the request: 63 ms in all.

The paused controller used to run its copy of the request when it resumed, which brought back a volume
that had been deleted since. The probe makes that rare, and the `deletions/` records refuse it.

## Overload

There is one token, so a caller is a header or an address. The limit is on cost in progress, not on a
rate, because the right rate depends on the machine. Refused requests are told to return 5 ms apart:
with one fixed delay, 256 threads would spend the controller's time on refusals. The version without
the limit was not measured.

## Commands with 10 and with 10,000 volumes

`bench/control-plane --case commands` found no command about a single volume, host or node that slows down with the number of volumes: each takes 40 to 95 ms, of
which about 40 ms start the process and connect. The worst gap was `volume list --all-tenants`, which made one request for each tenant.

| With 10,000 volumes of 501 tenants, three alternating runs | Time |
|---|---|
| One request for each tenant | 1,781 to 1,820 ms |
| Pages of 1,000 across tenants, with `all_tenants=true` (chosen) | 351 to 389 ms |

Most of the rest is the client's JSON parser, and grows with the output.

## Decoding and memory

Three changes followed a profile of attaches, and were measured only together, on a busy guest:

- Decoding took two thirds of the thread that follows etcd, and `malloc` 23% of the process. A record's document now
  uses a buffer on the stack.
- Each heartbeat of a controller scanned all volumes for their cluster keys, with the cache locked. The cache counts them.
- A list was encoded as one document. Each element now has its own.

| | Creations a second | Attaches a second | Report storm | Peak MiB |
|---|---|---|---|---|
| Before | 1,407 | 1,646 | 36 s | 2,142 |
| After, two runs | 1,139; 1,395 | 1,868; 2,668 | 27 s; 19 s | 1,812; 2,124 |

The buffer was later measured alone. One thread decoded a volume of 8 stripes (896 bytes) 90,000 times into a cache of 30,000 records,
on a busy Xeon at 2.8 GHz. Three alternating runs took 36.2, 19.0 and 19.5 µs of CPU time a record with the buffer, and 50.4, 31.8 and
31.7 µs with `nlohmann::json`.

I took the replies for the cause of the 600 MiB that a storm adds, but the second run contradicts that. In the first, the
storm also changed the leader, and 322 nodes counted as down. Neither cause is known.

`bench/fleet` failed twice on ten shared CPUs, where the controller got 0.7 of one: the TLS handshakes of 2,000 clients
timed out, and it began to replace members. Whether that needs a starved controller is untested.

## Memory, attaches and the lagging cache

Each row adds to the previous one, and is a run of `bench/control-plane --case fleet` on 10 vCPUs of a Xeon guest that was
also compiling. Changes in one row were not measured apart.

| Version | Attaches a second | Peak MiB | Storm: s; nodes down |
|---|---|---|---|
| Before | 1,787 | 2,142 | 28; 0 |
| The backup is written in parts; one HMAC context for a thread; JSON in an arena. Two runs | 2,018; 1,968 | 1,690; 1,693 | 29, 28; 0 |
| 16 malloc arenas; a commit overlaps the cache's work on the previous one | 2,092 | 1,087 | 23; 0 |
| 300 threads for requests instead of 128 | 2,546 | 1,096 | 26; **523**, and a new leader |
| All waiting revisions are applied under one lock. Three samples, the first two with 2 of 32 CPUs stolen | 1,705; 1,822; 2,175 | 1,145 | 31, 22, 19; 0 |
| The same, two runs on a quieter guest | 2,823; 2,680 | 1,101; 1,129 | 20, 22; 0 |

- **The peak was the backup, and not the replies.** A rewrite held the records' text four times. It now encodes them twice,
  for the hash and for the file, and syncs every 4 MiB.
- **The other 600 MiB were malloc arenas.** The controller that served the creations had 216 threads and 1,424 MiB, and its
  peers 25 threads and 812 MiB.
- **Cheaper requests gained little,** because a third of the CPUs were then idle. Overlapping the commits alone gained little
  too: 128 threads cannot fill a second batch of 100.
- **The nodes that counted as down** had a new leader beside them both times. A follower takes over only if it is up to
  date, so the leader lagged, and not etcd. It has the longest readers, and each revision waited for the slowest of them.
  That is an inference: the failure came once in five storms, and no log of it was kept. The load also exaggerates it,
  because a thread sends the heartbeats of ten nodes in turn.

## 400 nodes on one machine

The attaches of `bench/fleet` had no defect of their own. With ten CPUs the controller and etcd get two, which were 93%
busy at about 330 attaches a second: etcd 28%, TLS handshakes 14%, and signing 8%. Calibration and polling
were not the cause, since the nodes' CPUs were 80% idle before the attaches. With the changes above and five of 22 CPUs,
30,000 attaches took 31 and 45 s in two runs. The first found
[a fault of the placer](host-locality.md#stores-of-unequal-capacity), and had a p99 of 1.3 ms and 0.68% for an idle node.

## 150,000 volumes on 10,000 stores

The next size has 1,000 nodes of 10 shards. [Smaller stripes](rebuild-spread.md) came at the same time, so it has 1.69 million stripes where the
last had 0.89. The first two columns are single runs on 24 vCPUs that other work kept at a load of 50 to 70. The third is from 12 vCPUs beside `bench/fleet`.

| | Before, with 64 GiB stripes | 48 GiB, and the first three changes below | All changes |
|---|---|---|---|
| Creations; attaches a second | 619; 1,211 | 763; 1,122 | 843; 966 |
| Nodes counted as down in the report storm | 23 | | 0 |
| Loading the cache, s | | 35 to 43 | 17 at a load of 47 |
| Restart and 45,000 attaches, s | 64 | | 46 |
| Peak MiB | 2,276 | About 1,750 before the storm | 2,025 |
| Peak MiB after a restart | Over 2,600 | 3,330 to 3,640 | 2,170 |

A second run of all changes, on 31 vCPUs at a load of 25 to 53, had 1,104 creations and 1,284 attaches a second, and peaks of 2,086 and 2,142 MiB.

On 32 quiet vCPUs they had 1,167 creations and 2,615 attaches a second, and peaks of 2,101 and 2,214 MiB. So the machine's load was all that stood in the way of the rates.
etcd grew by 18 MiB in the second half of a rest of 60 s. With the default of 300 s it did not grow, so the shortened rest had caused that miss in all runs.
That run had 1,207 creations, 2,012 attaches, and peaks of 2,107 and 2,242 MiB.

**The benchmark had never read the memory of a restarted controller,** which was twice that of a running one. It does now.

| Change | Gain by itself |
|---|---|
| A search counts the volume's members in hash maps, and ranks the load only among the best by spread | It was quadratic in the stripes. Not measured apart |
| The four large, rare fields of a stripe's record are on the heap | 608 to 344 bytes with two smaller changes, or 425 MiB |
| A store's index has 16 bytes of each member in place of 48 | About 220 MiB, calculated |
| A second thread indexes the snapshot, and no member log is kept meanwhile | Loading takes half the time |
| The previous backup is compared while it is parsed. It had been in memory as a line, a document and a map | With the next row, 3,330 to 1,980 MiB |
| Long lists are encoded element by element: the effect log's checkpoint, and the whole member lists that every node gets after a restart | |
| The same thread applies later revisions, so that a replaced record's memory is in the right malloc arena | Up to 225 MiB, calculated |
| A status asks a small set of faulty stores in place of each member's 1.2 KB entry | With 170,000 degraded stripes it took 0.3 s. The longest in a storm fell only from 1.0 to 0.8 s |
| The leader pauses for nine times a plan that found no work | Such plans had held the cache for 42% of the time. Not measured apart |

### What stands in the way of the rates

Neither is short of CPUs: the controllers, etcd and the load used about six. Timers on the loaded machine gave these means.

| A batch of 53 creations | ms | An attach, one of 256 | ms |
|---|---|---|---|
| Claim of admission: a commit and its watch event, without waiting for other controllers | About 10 | The request that reads the volume, because the attach is forced | 56 |
| Plan | 16 | Token, status 100 and body | 35 |
| etcd's commit | 22 | Waiting for the running batch, its own (22 ms for 55 records), and the cache | 92 |
| Watch, decoding and indexing | 15 | Reply, and the effect log's `fsync` | 17 |

- **Creations are one chain,** of about 1.1 ms a volume, and no link has over a third of it. I had expected the placer to dominate, and it had a quarter. Only
  planning the next batch on the uncommitted result of the last would shorten it much. A claim that rides on the previous commit would gain about 15%.
- **Attaches are bound by the latency of 256 callers,** and not by etcd, whose batches were less than half full. Since a forced attach first reads the volume, each
  takes two requests. The restart and the same 45,000 attaches together took less time than those attaches alone at first, so that rate varies by more than half.
- The rebalancer moves members while the fleet fills, because three hosts on a store are uneven. Its claims take turns with the creations, and the synthetic nodes never
  finish its copies.
- Four malloc arenas in place of 16 gave peaks of 2,005 and 2,096 MiB, and were not kept. That run had a load of 137 to 177, so it says nothing about their cost. It
  missed most targets for time, and 527 nodes counted as down in its storm.
- About 1,650 MiB are records and indexes. The largest part that could go is the backup's encoded copy of all records, 240 MiB.
- Not tried: huge pages for the heap, and each controller's watch on an etcd member of its own.
