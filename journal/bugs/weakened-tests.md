# Tests that had become weaker

A model that read the history found checks that had been relaxed to make them pass. They are strict again.

## Two bugs and one wrong test

| Relaxed in | How it showed | Cause | Fix |
|---|---|---|---|
| 1067a4e | In the first 2 s at twice a link's rate, 3,281 writes completed; the link carries 4,000 | Each stripe bypassed a replica that was only behind the queue. The replays and repeated writes were 4.5 MB | A stalled replica is bypassed only once the other has stored half of the unsettled writes. 3,945 complete, without a bypass |
| 8fe07c1 | A busy device on which one request in ten takes 30 ms changed its rating 50 times in 32 s | Samples were weighted by time until it counted as slow, and by request from then on | Only the first half of the score may come from samples that are weighted by time |
| dee07e9 | With 0.1% of the datagrams lost, the slowest write and read took 3.6 ms; the former bound was 2 ms | **Not the losses.** The simulated device adds up to 2 ms to one request in 50, and dozens of rounds exceed 2 ms without any loss | The test's devices have no outliers. The bound of 2 ms holds for 3,000 rounds |

The tests are `CongestionTest.OnsetOfTwiceTheLinksRateCausesNoFailoverAndKeepsTheGoodput`,
`MediaMonitorTest.RatingOfADeviceWithConstantLatenciesDoesNotOscillate` and `DatagramTest.RareLossCostsAboutAMillisecond`.

By calculation, a device whose requests all take 9 ms now counts as slow after 0.4 s instead of 0.33. A bypass can start
later by as long as the other replica takes for a write.

## The simulator

| Before | Now |
|---|---|
| It waited 5 s after a restore, and before a takeover | A stripe counts as redundant once its holder has confirmed every member. That found [one bug](idle-holder-leaves-witness-unconfirmed.md), and covers [another](idle-holder-leaves-obsolete-delta.md) |
| Any refusal of a node's drain passed | Only that for too few failure domains |
| High reservations ended with the faults | Half of them last until every move has ended. With the fix of the drain's deadlock disabled, 2 of 15,000 seeds fail |
| The burst during a restore sent nothing, because the workload had stopped | Half of the restores have it; the others keep the idle holder |
| Any waiting takeover got `replacement_timeout` | Only one with a stated cause, which exposed [an open bug](takeover-waits-for-new-member.md) |

## Faults on real processes

| Before | Now |
|---|---|
| Any lost connection passed | A connection to the holder may close only during an attach or a stop of an agent |
| The longest request was not judged | It may take 60 s beyond `--repair-delay` |
| A failed client of a snapshot or clone was repeated for 180 s | Only if a fault has closed connections meanwhile |
| Snapshots from before a rollback were deleted before a restore | They stay, and that restore gets the logs |

## Faults on several machines

`check_hosts.py` accepted any lost connection and any failed read of a snapshot, did not judge the longest request, and
exited with 0 if it could not judge P6. `--strict` now rejects each, and `test_fault_hosts.py` shows that on falsified
records. A recorder does not know the other host's attaches in time, so it records when each lost connection was opened,
and the checker decides. The rules are behind a flag because they need a record of each stop of an agent: a driver for
real machines that does not write one gets the same verdict as before.

## Omitted trims

A full store may omit a large trim of blocks that are already zero. That fix had relaxed two checks.

| Before | Now |
|---|---|
| The store's model test turned the omission off | It also runs with it. Only a replica's blocks under a large trim may have a lower sequence, and they must be zero. Omitting small trims, a witness's trims or trims of data each fails this run, and passes the other |
| With small stores, the simulator compared no sequence of a zero block | It excuses one only under a submitted large trim. Seeds rarely reach an omission, so this was tried with stores that always omit. A first version also compared the trim's lease epoch with the sequence's, and wrongly failed 2 of 3,000 seeds there: a trim can get a sequence of a later epoch than that of its submission |

## Benchmarks

`bench/isolation` judged no budget once any victim missed its own without aggressors. It now always judges the budget,
and separately that of the tiers and operations that meet it alone. Since d9256c4 each bursting database of the main job
has a client core of its own, which is gentler than the two shared cores before; that scenario is unchanged.

## Mutations that nothing detected

A model that reviewed changed tests ran some mutations. The runner put `*.` before each schedule, so the twelve names
that include their suite matched no test. It now accepts both forms, and fails if no test runs. Two of those mutations
then still survived:

| Mutation | Why its test passed | New test |
|---|---|---|
| `check_confirms_later_reads` | The test paused the holder before it had sent the silent replica an epoch check | `SharedClockTest.CheckThatArrivesAfterAPauseConfirmsNoLaterRead` |
| `tail_read_waits_for_hung_disk` | The takeover could do without the hung member | `UnreadableTailTest.DiskThatHangsAfterItsPromiseDoesNotBlockATakeoverWithRestartedMembers` |
| `handover_before_wait` | Without a timed wait, the source had finished its takeover before the handover | `AttachmentTest.HandoverBeforeEveryPromiseLeavesATakeover` |

The last is among 28 more mutations that were run. Three others of them survive every scripted simulation test and 2,000
seeds. A run of all 165 then found three more. In five of the six, a later fix covered for the mutated line in the one
schedule that was to detect it. None of them was a bug of the product.

| Mutation | Why its test passed | Test now |
|---|---|---|
| `swap_of_a_volatile_witness` | The holder renews every unconfirmed member at once, so the candidate had committed before the controller applied the swap | `AttachmentTest.NewWitnessOnAHungDiskIsNotSwappedIn` |
| `idle_holder_ignores_a_restore` | The replica's restart changed its `first_generation`, which also wakes an idle holder | `AttachmentTest.IdleHolderChecksItsMembersAfterARestoreThatRepeatsAGeneration` |
| `salvage_creates_empty_replica` | A takeover with unconfirmed members waits for the third until `replacement_timeout`, and the test waited 20 s | The same test, which now waits 20 s longer than that timeout |
| `forget_requests_in_flight` | A queue publishes in order, so the used index alone shows what to repeat | `SessionTest.RecoveredRequestWaitsUntilItsQueueIsEnabledOrStops`, which existed |
| `replayed_rollback_lacks_its_origin` | The effect log has the whole record. Only a restore from the audit log alone lacks the origin | `test_rollback_that_only_the_audit_log_names_gets_its_origin` |
| `unserialized_updates` | Its test needs nine requests to race, and they did not | `VolumeUpdateTest.ConcurrentIncreasesOfTwoVolumesConflict` |

Six mutations take between 1,600 and 4,000 random seeds. `volatile_promise`, `swap_pair_member`,
`replay_ignores_open_count`, `rollback_to_single_copy` and `replayed_rollback_lacks_its_uncreated_members` got directed
tests too, and `restore_keeps_backup_members` had one. They stay assigned to the seeds, because they measure the
simulator, except for `replayed_rollback_lacks_its_uncreated_members`: it survived 6,500 seeds of a later commit.

## The rpc module's window

7ae25079 lowered the rate that `JitterFarAboveTheTargetLeavesTheMinimumWindow` expects by 10%, and replaced a test whose
connections shake hands under load by one that establishes them first. The code passes both earlier forms, so they are back.

## The change to one transport

A model compared the tests with those of e247a679. Their former forms run again.

| Test | Relaxed form | Former form on the rpc module |
|---|---|---|
| `OnsetOfTwiceTheLinksRate*` | The rate included the time to drain the queue | 3,560 writes complete in 2 s, and it expects 3,800. A known issue |
| `ALoneReadSendsOneEpochCheck` | No latency outliers | With 70% reads, 0.44 extra packets on 4 stripes and 0.54 on 32, and it expects 0.4. A known issue, `LatencyOutliersAddFewPackets` |
| `BypassLeavesAStalledWitness*` | The witness stalled only after the bypass had started | `WriteWithAStalledWitness*` meets the bound of 10 ms. No bypass starts, because that now needs a quorum's answers |
| Two tests of pings | Deleted with the pings | `AFloodOfProbesDoesNotStopAShardsOtherWork` and `ClientsOfAnUnhealthyShardProbeItOnceASecond` pass. Clients no longer share a budget, so the probes grow with their number |
