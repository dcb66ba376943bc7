# Grouping the sources by plane

## Problem

`src/` had 25 sibling directories. Their names came in pairs that did not tell which was which: `node` and `node_daemon`, `control` and
`controller`, `client` and `runtime`. Nothing showed which code is on the I/O path. Two dependencies also ran the wrong way. `wire/` included the
store's headers, and `control/` those of `node/` and `client/`, each for a few plain records.

## What moved

Commit 022fbcc renamed 742 files, and changed 4,165 lines in 965 files, most of them includes.

| Before | After | Reason |
|---|---|---|
| `base`, `io`, `logging`, `config`, `reactor` | `common/` | Both planes use them |
| `node` | `data_plane/shard` | It is the logic of one shard. The name went to `node_daemon`, which is the node |
| `control` | `control_plane/api` | It has the API's types and client |
| `runtime` | `control_plane/leases` and `front_ends/library` | It had two jobs, and the controller's repairs need only the first |
| `agent`, `nbd`, `vhost` | `front_ends/` | |
| `cli`, `dev`, `setup`, `bench` | `tools/` | |
| Extents, member records and shard reports | `common/model`, which is new | This removes both wrong dependencies |

The controller's `logic/` became nine directories by subject. `node` belongs to no group, because it joins the data plane to the control API.

## Enforcing the order

Only the last option was built, so there are no measurements to compare. The reasons against the others were written afterwards.

| Option | Verdict |
|---|---|
| The libraries' link dependencies | They miss the fault that had occurred: all modules share one include path, and a struct needs no linking |
| An include directory for each module | The compiler would enforce the order, but every header would move to a second tree |
| One ordered list, and a search of the includes when CMake configures | Chosen: `cmake/module_order.cmake` |

An order alone would let the client include the shard, and the control API include both. Two lists forbid that, so that the ends of a protocol
share only its messages.

The check runs only when CMake configures. `scripts/build` always does, but a bare `ninja` after an edit does not.
