# One benchmark on many machines

## Problem

A fleet needs 150 client machines. Their p99s cannot be averaged, a pool of slow volumes spans
machines, and a 1 s window means something only if all machines agree on the second.

## Options

| Option | Verdict |
|---|---|
| A coordinator with a server on each client, as fio has | Not built: a second protocol, an open port that starts work, and a process whose failure ends the run |
| A barrier in etcd | Not built: the runs kill controllers and cut the network, and the schedule must not depend on either |
| The wall clock, and a file for each part | Chosen. The machines' clocks agreed within tens of milliseconds, and windows slide by 100 ms |

A part writes its measurements before any quantile is taken, and the merge feeds them to the same
`summarize_phase` as a single process does. A test compares the two JSON reports byte for byte. Sparse
histograms in CBOR took 330 KB after `xz` for 200 volumes and 10 phases. Records are appended after each
phase, which saved all ten phases of a run whose parts never finished.

## What it costs

The start time is a guess. Two attempts on 553 machines were lost because it was too early: setting up
took 90 s, and a late part cannot catch up. A long first warm-up is the cheap margin, because a late
part only shortens it. Too late a start has its own cost: after 30 s, idle stripes close their
connections, and the first phase begins with a reconnect of all of them.

An overloaded phase makes every part late for the next. So the fleet's scenario has its faults first and
its rising load last, and such a run has no final read-back.

## Wrong guesses

- Prefilling all of a part's volumes at once is harmless on loopback. Through a tunnel, 120 volumes put
  30 MiB in flight, and 1,946 of 4,930 stripes were degraded before the first phase. With 16 volumes at a
  time, the highest count that was sampled was 21.
- `--volume-set` was meant to make a second run start quickly. After an interrupted run on 400 nodes,
  looking the volumes up took 28 s and more, because the controllers were busy with repairs.

## A run that a user can repeat

The run of b1c60a04 on 400 machines used scripts outside the repository, and its report had three defects.

| Defect | Now |
|---|---|
| A part that was late for one phase exited, and `--merge` then dropped all later phases of all parts. The scripts renumbered the surviving parts' files | A late part starts with its backlog, or skips a phase that has ended. The merge derives the volumes of a missing part from the scenario, and counts their load as offered |
| The probe counted replies up to 1 s after its step, up to 20% too many under overload, and had no warm-up | It counts as `keel bench` does |
| The time by stage came from `keel top`, for the 300 busiest volumes | Each part records it for all of its requests |

Starting a late part at the present time would have been simpler, but would omit its slowest samples.
Faults come from each machine's own timer, because a command can take half a minute to reach 400 machines.
