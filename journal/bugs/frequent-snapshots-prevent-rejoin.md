# Syncs that never caught up with a busy volume

Scripts: `frequent_snapshots_prevent_rejoin`, found by a model that tested snapshots, and `large_volume_never_rejoins`,
found by a model that tested the core.

## How it showed

- With writes of 16 MiB/s, a recovery limit of 8 MiB/s and a snapshot every 5 s, a replica of 64 MiB was still stale
  after 100 s and 795 MiB of resync.
- A stripe of 400 GiB with 8,000 random writes a second was still degraded 404 s after its node had returned. The missed
  data was copied in 30 s.

## Cause

A rejoin relies on forwarding to keep the new writes out of the next sync, and that failed in two ways.

A target refuses forwarded writes until it has the newest snapshot. So it pulled them within the recovery budget, and
each pass ended behind a newer snapshot.

And a forwarded write spared the next sync its copy, but not its listing, which reads one map page at the source and one
at the target. Above one write for each two read latencies, each sync took longer than the one before: 3.6 s, 12 s and
more in the unit test.

## Fix

Once a sync has passed the writes that existed at its start, its further passes run in the volume's class. They copy
exactly the writes that forwarding would have charged to the volume.

The holder now reads the replies to its forwarded writes, and tells the next sync the latest range that the target has
stored without a gap or a marker. The target advances over it. The second sync of the unit test lists 1 extent instead
of 8,198.

| Option | Verdict |
|---|---|
| Slow the volume's writes until the sync gains | Breaks its reservation for as long as the resync lasts |
| Delay snapshots during a resync | A snapshot then fails after 30 s |
| End the sync at each snapshot, and let the holder choose the class | A move would take the early reply for a nearly current candidate, and leave the old replica out too soon |
| List with several reads in flight | Only moves the threshold |

The first unit test had reads of 2 ms, and failed with the fix too. The *first* sync also lists the writes that land
ahead of it, because a map page shows only its highest sequence. That ends after at most one pass over the map.

## Cost and tests

The catch-up passes count against the volume instead of the recovery budget. The two scripts now rejoin after 17 s and
51 s. `RejoinTest` has both cases on simulated time.
