# The rebuild after a node's death failed admitted writes

Script: `rebuild_fills_store`, found by a model that tested the core.

**Symptom.** Four nodes were fully booked without overcommit, and one died. Writes worked until the rebuild started. Then those of
degraded stripes waited for the whole rebuild, and all 25 volumes got `ENOSPC`. One run cancelled 92 candidates in 120 s, and
completed none.

| Cause | Fix |
|---|---|
| A rebuild could take all space that is booked for witnesses, also for those that this outage uses. Up to 16 copies started on each store | Only one copy at a time may exceed what those witnesses leave. Each completed copy frees a witness, which makes room for the next |
| A store subtracted each candidate's whole booking from its witnesses' space, so they reported `full` beside free space | An overbooked store still grants the booked space of the witnesses whose replica is lost |
| Each copy was compared with the free space alone. Together they filled the store, and all were cancelled and started again | A copy needs its size once for itself and once for each running copy. The latest one then completes, however large the others are |

**Rejected.** If a rebuild never took the witnesses' space, a fully booked cluster would rebuild nothing, even with empty volumes.

**Result.** No write failed in three variants of the script, and the longest took 3 s.

**Cost.** A fully booked cluster rebuilds one replica at a time on each store. A store that a rebuild has overbooked can still fill, if
its volumes are all written in full before the rebuild frees its witnesses. The last replica may fit no store, as before.

**Tests.** `RebuildSpaceTest`.
