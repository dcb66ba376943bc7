# Feature levels

## The problem
Both upgrades so far stopped every machine at once. Wire versions had to be equal, a controller wrote its newest record
version with its first heartbeat, a store took the newest format at its first checkpoint, and all three releases called
themselves 0.1.0. [docs/design/upgrades.md](../docs/design/upgrades.md) describes the result.

## Decisions
**Records get no further versions.** The plan was a record version for each level, with an encoder that knows which fields
each has. But a record is a CBOR array, and an absent optional field already decodes like a missing one. So the encoder
now omits absent fields at the end, and the logic simply does not set a new field below its level. That is one line, and
needs no level in the five places that encode records. The price is that nothing but the upgrade test catches a field
that is set too early.

**An agent's release is in its volumes' records.** Agents have no heartbeat, and an idle volume causes no traffic. A table
of recent pollers in each controller would be neither complete nor durable. An attach is written anyway, and a restarted
agent attaches again. So a dead host still blocks the command until it is released, which is right, and an agent without
volumes is not seen. It is refused at its next attach.

**The check is not atomic.** A daemon that starts with the earlier release during the command is not excluded. That would
need a condition on the level in every attach and heartbeat, and a second phase. It gains nothing, because a daemon that
starts a moment later must be refused anyway.

**Clients learn the level from replies.** Three ways were considered:

| Way | Why not |
|---|---|
| In each capability | Raising the level would reissue the grants of all volumes |
| The shard offers only the cluster's level in its handshake | Connections last for months, and would stay at the old level |
| A byte in each reply, limited to the handshake's highest common level | Chosen. It shares its byte with a field of requests |

**Level 2 is a patch, not a switch.** With a run-time switch, the "earlier" program would know the new fields, and the test
would prove little. With `#if`, the product would carry test code. The patch has 9 hunks, and its build takes the other
objects from ccache. It also makes each field unconditional on request, which shows that the test sees all three.

## Measured
`scripts/test-upgrade` with three controllers, four nodes on files and one NBD client at depth 1, on a machine with three
times as many runnable threads as CPUs. No request failed, and no block was wrong.

| Restart into another release | Longest request, ms | Target |
|---|---|---|
| A controller, 11 times, which shows the machine's noise | 14 to 38 | |
| A node or a rack of two, in maintenance, 12 times | 14 to 51 | 50 |
| Raising the level | 24 | |
| The agent, 4 times | 1,003 to 1,017 | 500 |

The agent's figure is QEMU's delay of one second between two attempts to connect. A development cluster has no service
manager that [keeps the socket open](agent-restart.md), as systemd does.

With the descriptor store of `bench/service_manager.py`, which stands in for systemd's, the target is met. The agent got SIGTERM and started at once from
the other release, in both directions, in a cluster at level 1. The machine was busy, with a load of about 75 on 32 CPUs. No request failed, and no block was wrong.

| Client | Restarts | Longest request, ms | Target |
|---|---|---|---|
| QEMU's NBD client at depth 1, in `test_agent_upgrades_and_returns_with_the_descriptor_store` | 20 | 179 to 291 | 500 |
| `keel bench --interface vhost` at depth 8, whose connection survives. A temporary variant of that test, with the longer of two restarts | 10 | 257 to 330 | 500 |

systemd itself was not measured across releases.
