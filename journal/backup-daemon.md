# The backup daemon and its jobs

## Who keeps what

Tenants reach only the controllers, controllers never call anybody, and a new cluster has only the bucket. So the bucket is the source of truth, etcd has a
queue and a cache of the descriptors, and daemons pull their jobs.

| Option | Why not |
|---|---|
| `keel backup` copies by itself | Tenants would need the bucket's credentials, and a schedule a cron job |
| The leader copies, as it repairs | A gigabyte a second of hashing and encryption beside heartbeats, on one machine |
| The daemon has an API of its own | A second place for tokens, TLS, roles and the audit log |
| A subcommand of `keel` | libcurl links about 30 more shared libraries into every command and storage node |

## Fencing and budget

A restore writes to a volume that its tenant uses afterwards, so a paused daemon must never attach it again. A forced attach alone would let it. The holder's
name therefore has the job and the attempt, and the controller checks them in the attach's own transaction. The same check gives the attachment the daemon's
bandwidth. Raising the volume's own caps for the time of a restore was the first idea; a crash would have left them raised.

A restore of the control plane drops all jobs for the same reason: a job in its backup may have finished since. At first it also unlocked those jobs' volumes, and the
manual told the operator to delete them. A half-filled volume then read as zeros without an error, so the lock now stays:

| Option | Verdict |
|---|---|
| Delete the volumes | The job may have finished, and the tenant may have written to them |
| Infer the end from the logged holder | A daemon that stops detaches just as one that succeeds does |
| Log the job's name as a part of the volume's effect | Chosen. With complete logs the answer is exact. Without them a claim decides, and otherwise the volume stays locked until a forced attach |

The objects of a backup that such a restore drops have no record anywhere. A scan or a deletion cannot remove them, because in a second cluster they look like
a running backup of the first. Only the cluster that has the volume creates its backups, so the next creation removes them. To give every unfinished
group a marker, checkpoints now stay until the descriptor exists. A volume that is never backed up again keeps such objects.

Problems of backups are a separate list in the status. As a part of `is_healthy`, one tenant's broken schedule would have blocked every rolling restart.

## libcurl 7.88 and SigV4

Debian 12's libcurl signs the query as it is given, and does not hash an upload. The client therefore sorts and encodes its one query itself, and passes
`x-amz-content-sha256`, which that version honors. The server then also verifies each upload. The tests check this against MinIO, with a secret that has `/` and `+`. No
other server was tried.

## Faults

Beside the tests, one run of 170 s killed, stopped and paused daemons and killed the S3 server 35 times, during 31 rounds of a backup, a deletion and a compared restore. 16 of
91 jobs needed another attempt. Every restore was right, and the bucket was empty after the last deletion. Five mutations of the deletion's and the resumption's rules each fail a `CopyTest`.

A wrong guess: a "full" bucket was to become healthy with the next upload of at least the refused size. The repeated pack was 224 bytes smaller, because the shards had cut
its listing at other offsets. Packs now merge adjacent ranges.

## Speed

### On a loaded guest

The first figures are from a guest with a load of 40 to 100. The CPU times are steadier than the rates.

| CPU seconds for each GB | Backup | Restore |
|---|---|---|
| The daemon's one thread that polls the volume | 0.65 | 1.0 to 1.2 |
| The whole daemon, on average over both | 2.4 | 2.4 |
| All four shards' threads | 1.2 | 2.4 to 4.6 |

So one job can reach about 1.5 GB/s in a backup, and 850 MB/s in a restore, whose thread encrypts each block and sends it twice. The best runs had 1,185 and 844 MB/s, on 24 shared CPUs.
In the others that thread waited for a CPU up to three times as long as it ran.

The engine can move stripes to [helper cores](several-cores.md), which should lift the restore's bound. With two helpers the busiest thread takes 0.5 to 0.6 s for each GB, but these alternating runs on 7 CPUs show no gain:

| `helper_threads` | Backup, MB/s | Restore, MB/s | The daemon's CPU seconds for each GB | The server's own rate of puts |
|---|---|---|---|---|
| 0 | 511, 479, 639 | 298, 318, 458 | 2.4, 2.5, 2.3 | 502, 865, 1,433 |
| 2 | 423, 746, 541 | 226, 443, 303 | 3.4, 2.7, 2.7 | 723, 1,078, 1,362 |

So they were off by default at first, which was a wrong conclusion from a machine without idle CPUs. So was the neighbor's p99 of 1.2 to 4.7 ms beside restores.

### On a quiet machine

Profiles of all CPUs on the loaded guest showed three costs outside the data path:

| Cost | Share of the samples | Change |
|---|---|---|
| The first touch of `ram` media | 32% in the first restore, 3% in the third | None: block devices do not grow |
| Page faults in each pack's new buffer | Over 2% in a restore, and over 4% in the first | One malloc arena that keeps its memory until the job ends |
| `std::ranges::copy` in libcurl's read callback, which was not compiled to `memmove` | 4% in a backup | `std::copy_n`. Its gain was not measured by itself |

Then each variant restored 2 GiB twice and backed it up once, on 32 idle vCPUs with four pinned nodes. A premium neighbor had a p99 of 251 µs alone:

| Helpers | In flight, MiB; request, KiB | One arena | Restore, MB/s | Its CPU s/GB | The neighbor's p99, µs | Backup, MB/s | Peak; idle memory, MiB |
|---|---|---|---|---|---|---|---|
| 0 | 8; 256 | No | 701, 626 | 2.6 | 255 | 1,060 | 427; 136 |
| 0 | 8; 256 | Yes | 777, 791 | 2.3 | 272 | 1,182 | 190; 21 |
| 2 | 8; 256 | No | 1,101, 1,117 | 3.4 | 301 | 1,207 | 445; 152 |
| **2** | **8; 256** | **Yes** | 1,084, 971 | 3.1 | 285 | 1,194 | 207; 21 |
| 4 | 8; 256 | Yes | 1,103, 1,113 | 4.0 | 309 | 1,172 | 221; 21 |
| 2 | 2; 256 | Yes | 1,109, 1,092 | 3.0 | 289 | 1,153 | 212; 21 |
| 2 | 32; 256 | Yes | 1,019, 1,068 | 3.1 | 285 | 1,185 | 204; 21 |
| 2 | 8; 64 | Yes | 1,108, 1,124 | 3.0 | 272 | 1,147 | 203; 21 |
| 2 | 2; 64 | Yes | 1,074, 982 | 3.1 | 268 | 1,161 | 205; 21 |

Two helpers bring a restore near the default budget of 1,258 MB/s, and are now the default. The arena saves a tenth of the CPU time and half of the memory. Neither the depth nor the
size of requests matters, and the restore's class at the shards needed no change. A volume with one stripe stays bound by one thread, which encrypts each block and sends it twice.
