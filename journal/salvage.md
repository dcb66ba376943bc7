# Salvaging a stripe from one replica

## Problem

A takeover needs two members. A stripe that had lost two disks stayed unavailable for good, even with a
complete replica on the third. That replica may be stale, and only the lost members could have said so.
The decision is therefore an operator's.

## Options

| Option | Result |
|---|---|
| A flag in the grant that lets a takeover use one promise | A second takeover path, and a flag that must be cleared exactly once. Not built |
| Replace both lost members with empty ones | Those two are a majority. If the survivor is down at the next attach, they serve zeros. Not built |
| Replace only the witness, and put the lost replica on a store that does not exist | Chosen |

The only possible majority is then the survivor with the new witness, so the ordinary takeover adopts the
survivor's history, and the ordinary rebuild follows. The data plane did not change. The old members are
in no capability any more, so they do no harm if their disks return.

## What the command can say

The controller knows only the pair of the last report. An unavailable holder reported the default pair,
which erased the knowledge that the survivor was stale, so such reports no longer change it. Even so a
holder can fail over without a controller, so the command never says that nothing is missing.
