# Limiting a host to its volumes

## Problem

Any host's token could attach any tenant's volume, and an attach returns the volume's key. One escape from a virtual
machine, on one of 2,000 hosts, exposed all 30,000 volumes.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A host's token names tenants | A host runs the machines of many tenants, and a large tenant has machines on most hosts |
| A token for each attach, which the orchestrator hands to the host | The agent needs it again after every restart, and for each report. It would be a second store of secrets on each host |
| The first host that attaches a volume owns it | A compromised host takes every detached volume |
| The volume lists its hosts, and the token names one | Chosen. A live migration assigns two hosts, and the check needs no further record |

The check is in `Context`, where that of tenants is, so a route that looks a volume up cannot omit it. Reports and
detaches name volumes of all tenants by their identifiers, and need their own. Without it, a report with a guessed lease
epoch, which is a small number, returned signed grants, and could declare members lost.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| A holder whose volume is not assigned | Gets no grants, and is not fenced | Tokens that an upgrade limits too early would otherwise fail the I/O of every volume at once |
| Unassigning a volume that is attached there | Refused | It would stall at the next repair. `keel host release` is the command that ends an attachment |
| A later run of `keel cluster init` on a released cluster | Keeps unlimited tokens, and says so | The yearly renewal of certificates would otherwise stop all attaches |
| A restore | Replays assignments from the audit logs, and assigns a volume to the host that claims it | A holder of a volume that the backup lacks would otherwise get no grants. A claim has signed grants of an epoch that is at least the backup's |
| `keel dev up` | Its agent's token is unlimited | It has one host, whose user also has the administrator's token |

A host that once had a volume keeps its key, as before.
