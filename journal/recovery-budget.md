# Holding recovery between its reservation and its limit

Recovery was one scheduler flow on each shard, with the tags of a volume. Writing a test for every
sliding second showed three ways to leave the bounds. The sizes are from `recovery_budget_test.cc` with
the first two changes undone.

| Problem | Size | Change |
|---|---|---|
| The limit tag kept 100 ms of credit | 1.12 × the limit in the first second | 15 ms for this flow |
| A target schedules blocks once they have arrived, and every sync requests 64 ahead | 1.78 × the limit with 22 syncs. 2,000 would request 500 MiB | `PullPacer`: requests leave at the limit, with 8 MiB outstanding |
| With the limit equal to the reservation, any delay is a shortfall | | The limit is at least 1.02 × the reservation |

A small window for the whole shard, instead of a rate, was rejected on paper: one saturated source
would fill it and stop the copies from all others.

## On a real cluster

`bench/overload --case resync --case rebuild`, 3 nodes on an 8-vCPU EPYC guest. The highest second
was 1.02 to 1.035 × the limit in every run. The target's lowest second resisted five attempts:

| State | Lowest second ÷ reservation | Victims' worst p99 | What it showed |
|---|---|---|---|
| The above | 0.20, 0.84, 0.16 | up to 720 ms | The target's tmpfs file grew at 12 MB/s, because this guest's page faults are slow. Recovery used up the headroom, and then all tasks waited |
| Pulls pause by the store's write delay; the benchmark writes its stores first | 1.00, 1.00 at 70% reads; 0.94, 0.94 at 30% | 0.3 to 3.3 ms | Suspect: that delay includes lagging checkpoints, which the aggressors cause |
| Only by the delay for growth | 0.97, 0.97 at 30% | 0.3 to 0.5 ms | The dip came when the small syncs ended, and had the size of their queued transfers. The counter counted arrivals, so it could dip while the target stored at its rate |
| The counter counts what is stored | 1.00, 1.00 at 70%; 0.96, 0.97 at 30% | 0.3 ms | That was a wrong guess |
| The next listing starts 2,048 blocks ahead, not 128 | 0.96, 0.97 at 30% | 0.4 ms | Another one, and reverted |

The remaining dip is a steady 96% for 0.9 s at both ends, while the small stripes repeat short syncs.
Each listing is charged as one block of the budget and moves no data. That was the missing part: with
listings counted, the target's lowest second is 1.013 in a resync, and 1.014 and 0.93 in two rebuilds. The
scheduler was right, and the measurement incomplete. The highest second includes them too, and is 1.036.
The run with 0.93 kept no counters, so its cause is unknown.

The second row changed two things at once, so the gain of the pause by itself is not measured.

## Changing the budget

The settings are a field of the admission record. Every transaction that books capacity already
rewrites that record, so a higher reservation and a new volume cannot both take the same capacity.
Heartbeat replies already carried the budget.
