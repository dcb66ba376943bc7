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

A restore of the control plane drops all jobs for the same reason: a job in its backup may have finished since.

Problems of backups are a separate list in the status. As a part of `is_healthy`, one tenant's broken schedule would have blocked every rolling restart.

## libcurl 7.88 and SigV4

Debian 12's libcurl signs the query as it is given, and does not hash an upload. The client therefore sorts and encodes its one query itself, and passes
`x-amz-content-sha256`, which that version honors. The server then also verifies each upload. The tests check this against MinIO, with a secret that has `/` and `+`. No
other server was tried.
