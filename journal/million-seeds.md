# What a million seeds and all mutations found

The changes for three copies had each passed up to 39,000 seeds. Failures began just above that, at about one in 40,000. A seed reproduces its run only at
its commit, because any change to the transport's timing selects other events.

| Commit | `--copies` | Seeds | Failed |
|---|---|---|---|
| afabd20a | 3 | 190,000 | 5 |
| c7067586 | 3 | 195,000 | 1 |
| | 2 | 220,000 | 2 |
| | `converting` | 140,000 | 6 |
| 3dfc4e2c | 3 | 365,000 | 4 |

No seed returned wrong data. One lost blocks, which a hang had hidden.

## Fixed

| Seeds | Cause |
|---|---|
| 38786 | [A repair read a gap of terabytes](bugs/known-damage-is-forgotten.md#cost). 72938 passed after that fix too |
| 66042 | [A takeover settled a corrupt write that it could have dropped](bugs/corrupt-write-of-one-replica.md), and view changes aborted its repair. 119738 and 150283 passed afterwards, and were not traced |
| 196780 | [Requests for reports starved the rebuilds](bugs/report-requests-starve-rebuilds.md) |
| 1024665, 1058240 | The checker was wrong. After a restore without logs, a record had three copies from before a conversion to two, and knew nothing of the holder. The checker expected that holder to write three. It now expects the third copy only from the holder of a verified record, unless the run has three copies throughout |

## Open

| Commit; seed | What happens |
|---|---|
| c7067586; 1588626, and probably 1138027 and 3dfc4e2c; 151831 | [An abandoned request on the source fences the destination](bugs/abandoned-source-request-fences-destination.md) |
| c7067586; 1507129 | A restore without logs finds five members of a moving stripe with two copies, and takes them for three copies. The volume's conversion then never ended, which was not traced |
| c7067586; 1061369 | A conversion to two copies needs a witness in the quorum, and both are full |
| c7067586; 1077236 | After a restore without logs during a conversion, a stripe's takeover got only two promises |
| c7067586; 1139308 | A converting volume did not become clean. Not traced |
| 3dfc4e2c; 193143 | A repair stores one trim for each block of a range of hundreds of thousands, about 400 a second, while requests wait. Why those blocks count as corrupt was not traced |
| 3dfc4e2c; 271847 | A takeover waits while two nodes are down and a third member is reported lost |
| 3dfc4e2c; 295133 | All three replicas keep 216 lost blocks, so the volume stays degraded. No read of the run failed. Whether they had held data was not traced |

## Mutations

All 299 of afabd20a were run. Nine were not detected, and in each case the test or its tool was at fault.

| Mutation | Why | Now |
|---|---|---|
| Five with a `load_phase` | `run_load.py` [failed at its start](promise-check.md), which looks like a run without a violation | It runs again |
| `pause_between_library_calls_is_a_stall` | Probably because the short path leaves no postponed job in that test | It names the scheduler's own test |
| `import_ignores_the_backlog` | The test's long backlog is merged in steps before the import | A new test has short backlogs |
| `markers_at_different_times` | A cut-off member no longer breaks the view, so the marker was never queued | The test also kills the members |
| `salvage_creates_empty_replica` | Its replacement no longer compiled | Rewritten |

That every pattern still matches, which had been checked after each change, showed none of these.
