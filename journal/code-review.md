# A review by a model that did not write the code

The problem: authors miss their own assumptions. A model that had not written the code reviewed it, apart from the scheduler, the transport and the
holder. Scans covered every file. Reading covered the NBD server's handshake, commands and connection, the etcd client and cache, the `file` device,
and the functions that write files; the rest was only sampled.

## Structure

| Check | Result | Change |
|---|---|---|
| Includes between the top directories | No cycle, and none against the documented order | |
| `wire/` and the control API | They include no header of the store, the shard or the client. `leases/` includes the client's engine, and admission the shard's `space_limits.h` | None: `leases/` is the holder's side, and the limits must be the same on both sides |
| Runs of six identical lines | One: the totals of a benchmark's report | Encoded once |
| File sizes | At most 563 lines | |
| Functions without a caller | `Table::get_keys` and `OutputQueue::has_unacknowledged_datagrams`. Five more serve only the tests and the simulator | Deleted the two |
| Environment switches in `src/` | Only the documented `KEEL_CONFIG` and `KEEL_TENANT` | |
| Every word of every identifier | A few metaphors, such as `WorkerDealer`, `forget_lost_range` and `has_room_for_snapshot` | Renamed. `doubtful_snapshots` stays, because it is a field of the API. Methods such as `Socket::send` keep one word, as in the standard library |

## Specifications

These were checked from knowledge of the specifications, not beside their texts. No mismatch affects data.

| Specification | Checked |
|---|---|
| NBD | The constants. `EXPORT_NAME` has no error reply. A failed `SET_META_CONTEXT` clears the selection, and only `LIST` has wildcards. `DF` needs structured replies, and then a read never gets a simple reply. `FUA` is accepted on every command. A write past the end gets `ENOSPC`, and its payload is consumed. `FAST_ZERO` fails before any change. The list of 256 snapshots' contexts fits the output buffer |
| etcd | Omitted default fields, and 64-bit integers as strings. All pages of a range have one revision. Reads are linearizable. A transaction is never repeated blindly, and a merged batch stays below 128 operations. A watch that was compacted, lost an event or is on an isolated member is detected, by the head key's version and count or by its silence |
| io_uring | Short transfers, `EAGAIN` and `EINTR` continue. The ring does not order entries, so a shared sync is queued only after its writes have completed. Vectors outlive the submission |
| `O_DIRECT`, syncs | Direct writes also get `RWF_DSYNC` or a sync. A file is synced before its rename, and its directory after a rename, a creation or a deletion |

NBD asks a server to complete outstanding requests after `DISC`. Keel does so while the socket is open, but may drop those of a client that also closes
it without waiting. That is deliberate: see [the writes of a dead NBD client](dead-clients.md).

## Warnings and defaults

| Caveat in the manual | Why the default stays |
|---|---|
| A tenant without a quota can book every free reservation | It takes nothing from existing volumes, and no number suits every cluster |
| Frames between hosts and shards are not signed | This remains a real limit, which the README states |
| `ram` media lose data at a reboot | The default is `file`, which refuses tmpfs |
| The kernel's NBD client fails after a restart of the agent | That is an error, not lost data, and the documented unit reconnects |
| Over TCP, a dead client's delayed write can follow its successor's | NBD has no sessions to order them. TCP is off by default |
| `space_overcommit`, `capacity_iops_min`, `tenants_override_rates`, `qos_algorithm` | Each default is the safe value |

## Configuration as people save it

116 variants of the node's, controller's and agent's files, the settings, the list of machines and a token were read. 92 gave the clean file's result;
for the daemons, that is the verdict of `--check`. 23 were refused with their cause: bare CR line ends, a Markdown fence, a no-break space after a key,
an empty path, a missing key or an empty file. An empty settings file gives the defaults. None was misread.

## A second pass

Another model read what the first had only sampled: the vhost-user back end, NBD over TLS, the client's request path, the media, the HTTP server and
client, the backups, the reactor and the units of systemd. It read vhost-user beside QEMU's specification, and the rest from knowledge.
It found nothing that gives a wrong block.

| Finding | Change |
|---|---|
| `keel cluster init` served metrics, which name tenants and volumes, to anybody. The first pass had accepted that | A scrape needs a token, except on loopback. Daemons have only its hash, so a compute host cannot read another's metrics. Copying the token to each machine was simpler, but would have allowed that |
| With `PrivateTmp`, a store or etcd's data in `/tmp` or `/var/tmp` worked until the service stopped, and systemd then deleted it | The services cannot open those directories |
| A suspended vhost-user device must not notify the guest, but a new call event always got an interrupt | A stopped queue sends it when it starts |
| `RESET_OWNER` should be ignored, and `SET_LOG_FD` is optional. Both closed the connection | Ignored |
| A kick without a descriptor asks for polling, which would let a front end occupy a core | None: it closes the connection |
| The used length of a failed read includes the bytes that were not written | None: they are the guest's own, and the status is the last byte |
| The HMAC context of each thread was freed before the destructor of a static `Volume`, whose detach may still open a channel | Each call copies one that is never freed: 1.0 µs, against 0.66 µs before and 1.7 to 2.3 µs with `HMAC()` |
| On 2 CPUs, the quickstart printed `MISSED p99` in every phase without a reason | It says why |
| The README's example needs `qemu-io`, which only `scripts/test` installed | The quickstart installs it |
| `keel bench --start-at=-` opened its file twice | It writes the header once it has the time |

No run of six lines stands twice. 74 more variants of the node's file, the settings,
the list of machines and the metrics token were read: 56 gave the clean file's result, 17 were refused with their cause, and empty settings gave the defaults.
