# Bugs

Each entry is named after the first script or test that showed its bug.

- [An abandoned request on the source fences the destination](abandoned-source-request-fences-destination.md)
- [Formatting an added disk recreated a missing store](added-disk-recreates-missing-store.md)
- [Machines added after an upgrade lacked the cluster's settings](added-machine-lacks-settings-after-upgrade.md)
- [Two guards counted two members as a majority of five](two-members-count-as-majority-of-five.md)
- [Two admin tokens revoked each other](admin-tokens-revoke-each-other.md)
- [A restart removed a dirty bitmap from a snapshot's export](agent-restart-drops-dirty-bitmap.md)
- [A reconnection during a migration lost the dirty log](agent-restart-loses-dirty-log.md)
- [A restart unbooked raised reservations](agent-restart-unbooks-reservations.md)
- [The agent had no socket for 180 s](agent-without-socket.md)
- [`--allow-reconnect` made the agent forget an idle client](allowed-client-is-forgotten.md)
- [A read that was answered during a swap still waited after it](answered-read-waits-after-swap.md)
- [Shards split their file system wrongly, and only once](appended-shard-overbooks-file-system.md)
- [An attach delayed the agent's stop by 60 s](attach-delays-agent-stop.md)
- [An attach returned the export of a renamed volume](attach-returns-renamed-volume.md)
- [Attached snapshots used space that admission had sold](attached-snapshots-use-unbooked-space.md)
- [The audit log lost changes, and the restore did not notice](audit-log-rotation-revives-token.md)
- [The agent forgot a client that had yet to reconnect](awaited-client-is-forgotten.md)
- [A queue in a shard delayed the detection of its failure by seconds](backlog-slows-failover.md)
- [Scattered bad map pages stalled a checkpoint for 30 s each](bad-map-pages-stall-checkpoint-serially.md)
- [After one bad sector, a checkpoint discarded map pages with temporary errors](bad-sector-discards-other-pages.md)
- [The benchmark reported cap misses that did not happen](bench-reports-false-cap-miss.md)
- [Block status requests delayed their neighbors](block-status-stalls-agent-core.md)
- [Windows against a link's queue cut two reservations](bulk-tenants-starve-recovery.md)
- [Aggressors take bursty premium volumes above their budget](bursts-miss-budget-beside-aggressors.md)
- [A volume within its reservation got `busy` on idle shards](busy-within-reservation.md)
- [A standby accepted requests](cancelled-migration-stale-write.md)
- [A client that connected on a full disk was never recorded](client-list-save-not-repeated.md)
- [Concurrent tenant updates undid each other](concurrent-tenant-updates-undo-each-other.md)
- [A new connection stopped a polling core for 30 ms](connections-stall-polling-core.md)
- [Plain use on Btrfs took both replicas offline](copy-on-write-file-system-fails-store.md)
- [A corrupt last block could be neither overwritten nor trimmed](corrupt-last-block-cannot-be-overwritten.md)
- [A takeover trusted a restarted member](corrupt-log-end-loses-write.md)
- [The repair of a corrupt map page can fill its store](corrupt-map-page-fills-store.md)
- [Irreparable members hid another volume's corrupt block](corrupt-member-list-hides-damage.md)
- [A takeover that could not read a tail never ended](corrupt-tail-block-blocks-takeover.md)
- [A corrupt write that one of three replicas had received destroyed its blocks](corrupt-write-of-one-replica.md)
- [A crash during the start dropped the saved vhost-user sessions](crash-during-start-drops-session.md)
- [A crash just after a handover lost its record](crash-forgets-handover.md)
- [A volume was confirmed before any backup had its key](creation-precedes-backup.md)
- [Degraded stripes fail over when the whole network becomes slow](degraded-stripes-fail-over-on-slow-network.md)
- [A delayed heartbeat gave up a store, and a takeover lost its write](delayed-heartbeat-gives-up-store.md)
- [A delayed heartbeat undid a shard's activation](delayed-heartbeat-undoes-shard-activation.md)
- [A dead TCP client's writes replaced its successor's](delayed-tcp-write-replaces-successor.md)
- [A lease was mistaken for an attachment](delete-attached-volume-during-repair.md)
- [A deletion dropped the I/O that was still queued](delete-drops-queued-usage.md)
- [With a node down, a deletion's space was sold before it was free](deletion-with-node-down-refuses-writes.md)
- [A restart disconnected a stopped guest](destination-restart-hangs-guest.md)
- [A detach just after a restore fenced a migration's destination](detach-after-restore-fences-destination.md)
- [A detach closed an idle connection while another still wrote](detach-closes-idle-connection-early.md)
- [A disconnected client wrote into a later attachment](disconnected-client-writes-into-later-attachment.md)
- [Drains, removals and the formatting of a quarantined store ignored orphans](drain-and-remove-discard-orphans.md)
- [A drain blocks the drain of a failing disk](drain-blocks-failing-disk-drain.md)
- [A drain and the move of an excluded replica waited for each other](drain-deadlocks-with-excluded-replica.md)
- [A restart of a draining node overbooked the others](drain-overbooks-after-short-silence.md)
- [A drain overbooked the stores of witnesses](drain-overbooks-witness.md)
- [The status did not say what a drain waits for](drain-status-omits-cause.md)
- [A drained shard was filled again after its store was formatted](drained-shard-refills-after-quarantine.md)
- [An emptied etcd fenced attached volumes](empty-etcd-fences-holders.md)
- [A full etcd started rebuilds of live nodes](etcd-quota-counts-as-node-silence.md)
- [Each stall of etcd started replacement_timeout again](etcd-stall-restarts-replacement-timeout.md)
- [The C++ example failed with `busy`](example-fails-with-busy.md)
- [`keel volume explain` forgot a recent stall](explain-forgets-recent-worst-second.md)
- [`keel volume explain` blamed a failover of four years](explain-reports-negative-failover-time.md)
- [A failed forced attach fenced its successor](failed-attach-fences-successor.md)
- [Each retry of a failed shard cancelled its rebuild](failed-disk-retry-cancels-rebuild.md)
- [A failed start dropped the saved vhost-user sessions](failed-start-drops-session.md)
- [A test's maintenance was refused after an unplanned failover](failover-before-maintenance.md)
- [A fenced TCP client wrote into a later attachment](fenced-tcp-client-writes-into-later-attachment.md)
- [A restore took missing members for proof](finish-restore-ignores-offline-shards.md)
- [The fio engine stopped polling after `busy`](fio-busy-stops-polling.md)
- [The fio engine failed obscurely with offloaded submission](fio-offload-attaches-twice.md)
- [Reserved writes on flash broke a budget](flash-sold-at-burst-rate.md)
- [A forced attach changed a standby's protocol](forced-attach-changes-standby-protocol.md)
- [A forced attach dropped `--allow-stale-memory`](forced-attach-drops-stale-memory-permission.md)
- [Forked clients repeated request identifiers](forked-clients-repeat-request-ids.md)
- [Syncs that never caught up with a busy volume](frequent-snapshots-prevent-rejoin.md)
- [A stripe waits without limit for space on one member](full-member-blocks-stripe.md)
- [A stale replica in a full store stayed stale](full-stale-replica-blocks-reads.md)
- [A store that had filled its file system could not be calibrated](full-store-cannot-open-without-calibration.md)
- [Trims of empty ranges used up a full store's reserve](full-store-refuses-large-trims.md)
- [Writes waited without limit for a full witness](full-witness-blocks-writes.md)
- [Admission sold more than a core serves within the budgets](fully-booked-cluster-misses-budget.md)
- [The test guest's cluster timed out on a loaded host](guest-cluster-times-out.md)
- [Parallel tests built the same guest image at once](guest-image-has-no-lock.md)
- [A disk that could not read half of its blocks counted as healthy](half-unreadable-disk-counts-as-healthy.md)
- [A stuck request made a handover block the guest](handover-waits-for-stuck-request.md)
- [A hidden former client cannot attach again](hidden-client-cannot-attach-again.md)
- [A host's release missed the programs that use the library](host-release-misses-library.md)
- [Overlapping requests stalled a client core](hot-block-stalls-agent-core.md)
- [One hung controller got a healthy destination fenced](hung-controller-fences-destination.md)
- [A node's record was taken for the health of its stores](hung-disk-counts-as-healthy.md)
- [An idle holder left an obsolete delta on a rolled-back witness](idle-holder-leaves-obsolete-delta.md)
- [An idle holder left a restarted witness unconfirmed](idle-holder-leaves-witness-unconfirmed.md)
- [Imports fill a link's queue before they have a congestion window](imports-fill-link-at-start.md)
- [Tests that failed now and then](intermittent-test-failures.md)
- [A new attach let the clients of a fenced export back in](interrupted-attach-revives-fenced-client.md)
- [An interrupted image copy kept a Cinder volume on its host](interrupted-image-copy-keeps-volume.md)
- [A joint view confined a client that paces](joint-view-confines-pacing-client.md)
- [Known damage was forgotten, and was not repaired in clones](known-damage-is-forgotten.md)
- [A crash forgot the later damage of a corrupt member](crash-forgets-later-damage.md)
- [A label was changed, or its removal ignored, without an error](label-input-is-changed-or-ignored.md)
- [Several slow bad sectors below clones saturated the device](slow-bad-sectors-saturate-the-device.md)
- [A controller could not load its records from an older etcd](large-page-blocks-controller-start.md)
- [Neighbors' large reads took a skewed volume's reservation](large-reads-take-shifted-reservation.md)
- [A large vhost-user-blk write waited for other volumes](large-vhost-write-waits-for-stalled-volumes.md)
- [A claim at the end of a restore revived a deleted predecessor](late-claim-revives-deleted-predecessor.md)
- [An abandoned attempt took effect after its command had returned](late-request-takes-effect.md)
- [An error told a host the name of a volume that was not assigned to it](lease-report-leaks-volume-name.md)
- [An agent at its descriptor limit aborted in libgcrypt](libgcrypt-aborts-at-descriptor-limit.md)
- [The library crashed its program at exit](library-crashes-at-exit.md)
- [Another local user passed the NVMe gateway's check of its peer](local-user-passes-nvme-peer-check.md)
- [A node's outage became the round trip of the next connection](long-outage-becomes-round-trip.md)
- [Accepted requests waited for seconds instead of getting `busy`](long-waits-without-busy.md)
- [A lost reply to a heartbeat made a working store count as hung](lost-reply-counts-store-as-hung.md)
- [A volume could not fail over after a swap whose reply was lost](lost-swap-reply-blocks-failover.md)
- [Lowering a cap during a stall confined a client that paces](lowered-cap-confines-pacing-client.md)
- [Any maintenance silenced the redundancy alert](maintenance-silences-redundancy-alert.md)
- [A maintenance stalled the volume of a dead holder](maintenance-stalls-volume.md)
- [Many corrupt blocks stalled reads and rebuilds](many-corrupt-blocks-hang-reads.md)
- [`keel volume map` reported success for an unusable mapping](map-reports-unusable-device.md)
- [A migration's source repeated old writes](migrated-source-replays-writes.md)
- [After a live migration on one TCP export, the guest's writes failed](migration-on-tcp-export-fails-writes.md)
- [A migration repeated the wrong requests](migration-with-agent-down.md)
- [Space was sold again before a node had heard of its deletion](missed-deletion-refuses-admitted-writes.md)
- [A missing member made a resize fail](missing-member-refuses-resize.md)
- [A modified client exceeds its cap](modified-client-exceeds-cap.md)
- [Names could contain C1 control characters](name-accepts-c1-controls.md)
- [An agent in a PID namespace forgot an idle client](namespace-client-is-forgotten.md)
- [The node died with SIGILL on QEMU's default CPU](node-needs-popcnt.md)
- [Admission sold the space of orphans](orphans-use-unbooked-space.md)
- [A queue in the network gave no `busy` to a program that polls rarely](overload-without-busy.md)
- [An overloaded controller counted live nodes as down](overloaded-controller-counts-nodes-down.md)
- [One refused batch lost all of a host's claims](oversized-claim-batch-loses-volumes.md)
- [A restore never ended if a node's inventory exceeded 32 MiB](oversized-inventory-blocks-restore.md)
- [Placement paired the nodes, so one survivor took all load of a failed one](paired-nodes.md)
- [Writers of partial blocks got 63% of their reservation](partial-block-writes-miss-reservation.md)
- [Two machines that paused together read old data](paused-machines-read-old-data.md)
- [A pending increase waited for moves that it no longer needed](pending-increase-keeps-impossible-moves.md)
- [A pending resize and a drain waited for each other](pending-resize-blocks-drain.md)
- [A pending resize blocked the rebuild of another volume](pending-resize-blocks-rebuild.md)
- [A pending resize takes the space of other volumes' witnesses](pending-resize-takes-witness-space.md)
- [A second poll, or a second context, starved a program's completions](poll-after-submit-starves-gate.md)
- [`poll` consumed a `wake`](poll-consumes-wake.md)
- [A tighter tier starved the others on a client core](premium-volumes-starve-lower-tier.md)
- [One QEMU could stall or crash the agent](qemu-stalls-or-crashes-agent.md)
- [A short read outage makes the scrubber skip the rest of its pass](read-outage-skips-scrub.md)
- [Reads that never complete, and two clocks that stop together](reads-never-complete-on-slow-network.md)
- [Reads waited for a sync that a full replica refused](reads-stall-with-full-replica-and-no-witness.md)
- [A very slow device was never emptied](rebalancer-ignores-very-slow-device.md)
- [The rebalancer filled a disk that kept failing](rebalancer-refills-failed-disk.md)
- [The rebuild after a node's death failed admitted writes](rebuild-fills-store.md)
- [A rebuilt replica did not report the blocks that it had stored as lost](rebuild-hides-lost-blocks.md)
- [A rebuild took the space of a witness that nothing would free (partly fixed)](rebuild-takes-needed-witness-space.md)
- [A rebuild waited for the space of deleted snapshots](rebuild-waits-for-deleted-snapshots.md)
- [A resync exceeded the recovery limit](recovery-exceeds-limit.md)
- [A refused deletion had deleted snapshots](refused-delete-removes-snapshots.md)
- [A refused forced attach fenced the holder](refused-forced-attach-fences-holder.md)
- [A crash lost the records that the state directory had refused](refused-records-are-lost-at-a-crash.md)
- [A refused store was modified](refused-store-is-modified.md)
- [A released host kept writing after a rollback](released-host-writes-after-rollback.md)
- [A removed node without an online store activated itself](removed-node-reactivates-itself.md)
- [After a rename, a restart changed the export's name](rename-changes-export-name-at-restart.md)
- [A rename failed `create-group`, and the group remained](rename-fails-group-that-remains.md)
- [Renames broke retries](rename-retry-fails.md)
- [A repair from the witness cost a replica its snapshot](repair-from-witness-skips-snapshot.md)
- [A repeated detach left a stale replica that counted as clean](repeated-detach-hides-stale-replica.md)
- [Repeated stalls of a node delayed requests by 40 ms](repeated-stalls-delay-requests.md)
- [Repeated reads were missing from the dirty log](repeated-read-not-logged.md)
- [A repeated request mixed two snapshots in one backup](repeated-request-mixes-snapshots.md)
- [A repeated trim let trimmed data return](repeated-trim-revives-data.md)
- [Replacing a token took a node down](replaced-token-takes-node-down.md)
- [A restore replayed requests instead of their effects](replayed-rollback-replaces-other-volume.md)
- [Requests for reports kept the leader from starting rebuilds](report-requests-starve-rebuilds.md)
- [A request at its own cap was called stalled](request-at-its-cap-called-stalled.md)
- [A fully booked cluster misses reservations with a node down or a moving hot stripe](reservations-missed-with-node-down.md)
- [Reads waited for a store's growth](reserved-first-writes-stall-reads.md)
- [A guest that was stopped during a restart sees no resize](resize-after-paused-restart.md)
- [A guest missed a resize during its pause](resize-during-queue-stop.md)
- [A restart during a queue's stop hung the guest](restart-during-queue-stop-hangs-guest.md)
- [A node's restart forgot its known corrupt blocks](restart-forgets-corrupt-blocks.md)
- [A node's restart under 2,000 clients breaks the budgets](restart-storm-widens-tail.md)
- [A restore adopted members that a salvage had discarded](restore-adopts-replica-discarded-by-salvage.md)
- [A restore cancelled drains](restore-cancels-drain.md)
- [The members of an attached snapshot became orphans](restore-counts-attached-snapshot-as-orphans.md)
- [A restore without a stripe's replicas deleted snapshots](restore-deletes-snapshots-of-logged-volume.md)
- [A restore detached the volume of a host that was down](restore-detaches-volume-of-silent-host.md)
- [A restore dropped the logged state of what was newer than the backup](restore-drops-assignments-of-new-volume.md)
- [A restore dropped both members to which an unreachable holder wrote](restore-drops-pair-of-unreachable-holder.md)
- [A volume stayed degraded after a restore](restore-drops-report-of-delayed-holder.md)
- [A restore fenced a running host that was in standby](restore-fences-standby.md)
- [A restore forgot that a takeover had given up a replica](restore-forgets-abandoned-replica.md)
- [After the loss of etcd, nodes formatted missing stores](restore-formats-missing-store.md)
- [A restore granted a pending increase](restore-grants-pending-increase.md)
- [A restore lost the drain of a store that was offline](restore-loses-drain-of-offline-store.md)
- [A restore turned an interim reservation into an override](restore-makes-interim-reservation-permanent.md)
- [A restore did not notice that its logs ended early](restore-misses-end-of-logs.md)
- [A restore replayed the log of an earlier cluster](restore-replays-log-of-previous-cluster.md)
- [A claim reverted rates that the backup had](restore-reverts-rates-in-backup.md)
- [A restore gave a deleted predecessor to a fenced holder](restore-revives-holder-of-deleted-predecessor.md)
- [A deleted volume counted as attached after a restore](restore-revives-holder-of-deleted-volume.md)
- [A restore without logs made orphans of attached snapshots](restore-without-logs-orphans-readers.md)
- [A restored cluster accepted another cluster's store](restored-cluster-accepts-foreign-store.md)
- [A restore gave two snapshots one name](restored-snapshot-name-repeats.md)
- [A standby that detached during a restore stayed recorded](restored-standby-cannot-detach.md)
- [A sync skipped the blocks of a page that its target could not read](resync-skips-blocks-after-read-error.md)
- [A resync starved behind the writes that were forwarded for it](resync-under-writes.md)
- [A disk that returned after a restore took its node down](returning-disk-takes-node-down-after-restore.md)
- [Under load, a returning node stays degraded and live nodes count as down](returning-node-under-load.md)
- [A former shard's disk was overwritten although it had other data](reused-disk-is-formatted.md)
- [A revived predecessor replaced its successor](revived-predecessor-takes-lineage.md)
- [A revoked token committed an attach](revoked-token-commits-attach.md)
- [ThreadSanitizer reported a race on a closed ring's descriptor](ring-descriptor-race-report.md)
- [Deleting a temporary snapshot dropped the bitmaps of older ones](rollback-drops-dirty-bitmap.md)
- [A rollback grants a pending increase](rollback-grants-pending-reservation.md)
- [A rollback granted a pending resize](rollback-grants-pending-resize.md)
- [A rollback keeps reporting a lost block that no volume or snapshot has](rollback-keeps-lost-block.md)
- [Snapshots from before a rollback could not be salvaged](salvage-omits-predecessor.md)
- [A saturated core starved the checkpoint](saturated-core-starves-checkpoint.md)
- [Scattered trims were not counted as checkpoint work](scattered-trims-fill-the-log.md)
- [A second compute host cuts off the first host's library programs](second-host-cuts-off-library.md)
- [A second restore hid the writes since the first](second-restore-hides-writes.md)
- [A second restore ignored effects that had been rotated away](second-restore-ignores-rotated-effects.md)
- [Several volumes that skew onto one shard miss their reservations](skewed-volumes-miss-reservations.md)
- [A bad sector that is slow to fail is never repaired](slow-bad-sector-is-never-repaired.md)
- [One disk took its node's healthy shards down](slow-disk-stops-heartbeats.md)
- [Slow requests escaped the backlog limit](slow-requests-escape-backlog-limit.md)
- [A storm of probes made a fully booked cluster miss its budget](probe-storm.md)
- [One slow source stalled a shard's other copies](slow-source-stalls-other-copies.md)
- [Small writes waited behind their volume's large writes](small-requests-wait-behind-own-large-write.md)
- [Small writes waited behind their volume's throttled large write](small-writes-wait-behind-throttled-write.md)
- [An attached snapshot kept the caps from its attach](snapshot-export-ignores-lowered-cap.md)
- [A snapshot lacked a dead client's writes](snapshot-misses-dead-client-writes.md)
- [Snapshots overbooked a store that was offline](snapshot-overbooks-offline-store.md)
- [A snapshot's read fails although a stale replica has the block](snapshot-read-fails-with-stale-replica.md)
- [A snapshot's read fails although the witness has the block](snapshot-read-ignores-witness.md)
- [A corrupt block that a snapshot's read finds stays corrupt in the volume](snapshot-read-leaves-corruption.md)
- [An attached snapshot could not fail over without a controller](snapshot-reader-waits-for-controller.md)
- [A snapshot rotation without heartbeats stopped a volume](snapshot-rotation-hangs-volume-without-heartbeats.md)
- [Rotating snapshots kept the scrubber from finishing](snapshot-rotation-stalls-scrubber.md)
- [The controller accepted any sequence for a snapshot](snapshot-sequence-of-later-lease.md)
- [The roles of a live migration were lost or reversed](source-loses-role.md)
- [A split write outlived its migration](split-write-outlives-migration.md)
- [A controller with a stale cache dropped a holder's report](stale-cache-drops-report.md)
- [The remedy for stale memory overwrote a guest's second disk](stale-memory-remedy-overwrites-second-disk.md)
- [The error for a stale read never ended](stale-read-error-is-permanent.md)
- [NBD requests waited for memory without limit](stalled-exports-block-large-requests.md)
- [One volume's client took all TCP connections of the agent](stalled-tcp-clients-exhaust-gateway.md)
- [The simulator waited for an idle standby after a restore without logs](standby-detach-before-restore.md)
- [An export without the lease enforced an old size](standby-stale-size.md)
- [Repairs that could not progress blocked the others](stuck-repairs-hold-all-leases.md)
- [One waiting read made the library refuse all other requests](stuck-request-refuses-all.md)
- [The holder guessed when a member was gone for good](swapped-disks-count-as-lost.md)
- [A takeover misjudges an abandoned member](takeover-reports-intact-member-lost.md)
- [A takeover waits for one absent node although nothing has restarted](takeover-waits-for-new-member.md)
- [A lost TCP packet delays a failover to 0.85 s](tcp-stall-delays-failover.md)
- [One tenant's updates starved the rebuilds](tenant-updates-starve-rebuild.md)
- [One node with a throttled link stalls requests for over 10 s](throttled-node-stalls-requests.md)
- [Appends on a timer got `busy` on idle shards](timer-appends-get-busy.md)
- [A program that polls on a timer fails over late](timer-poll-delays-failover.md)
- [A program that polls on a timer cannot reach its cap](timer-poll-misses-reservation-near-cap.md)
- [A program that polled on a timer got no completions](timer-poll-stalls-volume.md)
- [A temporary read error of data blocks fills the store](transient-data-error-fills-store.md)
- [A temporary read error of a map page fills the store](transient-map-error-fills-store.md)
- [A read error was taken for the loss of blocks](transient-read-error-discards-map.md)
- [Background work that no volume is charged for](uncharged-background-work.md)
- [An upgraded cluster kept host tokens that attached every volume](unlimited-host-tokens-after-upgrade.md)
- [Unreadable superblocks hid a failing disk](unreadable-superblocks-hide-failing-disk.md)
- [Two unreadable superblocks stalled a checkpoint for ever](unreadable-superblocks-stall-checkpoint.md)
- [An agent that served nothing counted as healthy](unresumed-export-counts-as-healthy.md)
- [A disk that could be read but not written blocked a takeover for ever](unwritable-disk-blocks-takeover.md)
- [An agent dropped each lease that it could not record](unwritable-state-directory.md)
- [A map page was evicted before it was written](unwritten-page-evicted.md)
- [The upgrade from 0.1.0 fenced a volume that had been repaired](upgrade-fences-repaired-volume.md)
- [A very slow source stalled a shard's other copies](very-slow-source-stalls-other-copies.md)
- [Waiting attaches blocked every command of the agent](waiting-attaches-block-agent-commands.md)
- [One host's barrier requests delayed the groups of all others](waiting-barrier-requests-delay-other-groups.md)
- [A drain without a target blocked the drain of another member](waiting-drain-blocks-other-drain.md)
- [A drain without a target kept an obsolete move](waiting-drain-keeps-obsolete-move.md)
- [Tests that had become weaker](weakened-tests.md)
- [Weighted shares err by more than 10%](weighted-shares-err.md)
- [A withdrawn token became valid again](withdrawn-token-becomes-valid.md)
- [Zeroing with `NO_HOLE` was not one request](zero-fill-overwrites-later-write.md)
