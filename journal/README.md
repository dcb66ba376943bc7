# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time; the [manual](../README.md#documentation) describes the present. [thresholds.md](thresholds.md) lists the constants and special cases that the manual omits, and
[experiments/](experiments) has the designs that were built and rejected.

## Results

- [Results after the request path's redesign](results-request-path.md)
- [The cost of the correctness fixes](cost-of-correctness-fixes.md)
- [Full results of release 0.1.0](results-0.1.0.md)
- [The baseline](baseline.md)
- [The distance to the roofline, and the targets that remain](roofline.md)
- [Vitastor and Ceph, with 4 and 250 clients](peers.md)
- [400 storage machines](fleet-run.md)
- [Keeping a host's volumes on few stores](host-locality.md)
- [Power loss and partitions on separate machines](power-loss.md)

## Scheduling and caps

- [mClock and dmClock: what they guarantee and where they fall short](01-mclock-and-dmclock.md)
- [The scheduler's order, counters and device queue](scheduler.md)
- [One scheduler for a core](core-scheduler.md)
- [A priority path for well-behaved volumes](priority-path.md)
- [Why weighted shares were off](weights.md)
- [Three ways past the cap gates](cap-gates.md)
- [Confining a client that does not pace, or that lies](confinement.md)
- [Selecting the weaker schedulers](weaker-policies.md)
- [Isolation with real disks and a slow network](isolation-on-disks.md)
- [Learning the cost of writes and the queue bound](write-cost.md)
- [A neighbor's p99 on a real disk](disk-pacing.md)
- [Where a volume's time goes](time-accounting.md)
- [Metering for bills](metering.md)

## Admission and overload

- [How much can be reserved, and what broke the promise at 100%](reservable-iops.md)
- [What a shard offers to admission](capacity-calibration.md)
- [What an agent admits, and its memory](agent-admission.md)
- [`busy` by time](busy-by-time.md)
- [Ten times the peak](sustained-overload.md)
- [Holding recovery between its reservation and its limit](recovery-budget.md)
- [A node restarts under 2,000 clients](reconnect-storm.md)
- [Failure detection in an overloaded fleet](congestion.md)
- [A budget for pings](ping-budget.md)

## Network and polling

- [The cost of a lone request](lone-requests.md)
- [Datagrams beside TCP](datagrams.md)
- [Batching the connections of backlogged clients](batching.md)
- [One connection for each shard, not for each volume](shared-connections.md)
- [Sending without a copy](socket-copies.md)
- [`epoll` or io_uring for sockets](epoll-or-io-uring.md)
- [When an idle reactor spins](idle-polling.md)

## Replication and failover

- [From the replication model to running code](replication-protocol.md)
- [Client fan-out or primary-backup forwarding](write-fan-out.md)
- [Failing over while a swap is unanswered](joint-views.md)
- [A read lease that survives a stopped clock](read-lease.md)
- [Meeting the failover targets](failover-targets.md)
- [Avoiding a replica that is late](late-replicas.md)
- [One health estimate for each shard](shard-health.md)
- [False failovers, and the last milliseconds of a fault](false-failovers.md)
- [When a slow member leaves the pair](slow-members.md)
- [Moving members off a slow device](slow-devices.md)
- [Accepting a store at start](store-acceptance.md)
- [Salvaging a stripe from one replica](salvage.md)

## Store and media

- [Store: deltas over immutable trees](store-deltas-and-checkpoints.md)
- [The store's CPU time, and sequential writes](store-cpu.md)
- [Background work that one volume causes](store-isolation.md)
- [Trims cost space](trims.md)
- [A corrupt map page loses its blocks, not its store](lost-map-pages.md)
- [Read errors in the log](log-read-errors.md)
- [Writes on `file` media](file-media.md)
- [Growing the media without stalling the polling core](media-growth-and-copy.md)
- [Huge pages for `ram` media](huge-pages.md)
- [A device profile that behaves like flash](flash-profile.md)

## Snapshots and clones

- [Snapshots and clones in the data plane](snapshots.md)
- [Snapshots in the control plane](snapshot-control.md)
- [Rolling a volume back to a snapshot](rollback.md)
- [Keeping clones thin when they move](clone-sharing.md)

## Control plane

- [The controller's cache of etcd](controller-cache.md)
- [The controller with 100,000 volumes](controller-scale.md)
- [The controller during a failure](controller-overload.md)
- [What idle volumes cost the controllers](idle-holders.md)
- [Keeping controller calls off the polling threads](lease-manager.md)
- [Attachments that outlive their leases](attachments.md)
- [When the controller takes a lease or gives up a store](repair-decisions.md)
- [What the rebalancer measures, and why it stops](rebalancer.md)
- [Changing an attached volume](volume-update.md)
- [Restoring a control plane that is older than its nodes](backup-and-restore.md)
- [Keeping the volume keys without an operator](continuous-backup.md)
- [One HTTP library, with limits](http-library.md)

## Agent and exports

- [vhost-user-blk in the agent](vhost.md)
- [One volume on several cores: dedicated network cores](network-cores.md)
- [One volume on several cores: idle cores send](send-offload.md)
- [How much an NBD export may do in one iteration](nbd-slices.md)
- [NBD over TCP with TLS](nbd-tls.md)
- [The writes of a dead NBD client](dead-clients.md)
- [Restarting the agent without taking back a volume that has moved](agent-restart.md)

## Security

- [Tokens, tenants and keys](access-control.md)
- [Limiting a host to its volumes](host-assignments.md)
- [The cost of TLS, tokens and the audit log](control-plane-tls.md)
- [A key for each node](node-keys.md)

## Operations and tools

- [Running `cluster init` again](cluster-init.md)
- [Packages, generated files and the test guest](installation.md)
- [A review by a reader who did not write the code](code-review.md)
- [The duration of CI](ci-time.md)
- [Grouping the sources by plane](source-layout.md)
- [The development cluster](development-cluster.md)
- [Maintenance of a node](maintenance.md)
- [When the next restart is safe](health-check.md)
- [Metrics, and deciding when a promise is missed](monitoring.md)
- [What `50gb` means](size-units.md)

## Tests and benchmarks

- [The deterministic simulator](simulator.md)
- [Fault testing on real processes](fault-testing.md)
- [One command that checks the promises](promise-check.md)
- [Fuzzing](fuzzing.md)
- [The load generator](load-generator.md)
- [One benchmark on many machines](distributed-bench.md)

## Bugs

Each entry is named after the first script or test that showed its bug.

- [An abandoned request on the source fences the destination](bug-abandoned-source-request-fences-destination.md)
- [Formatting an added disk recreated a missing store](bug-added-disk-recreates-missing-store.md)
- [Machines added after an upgrade lacked the cluster's settings](bug-added-machine-lacks-settings-after-upgrade.md)
- [Two admin tokens revoked each other](bug-admin-tokens-revoke-each-other.md)
- [A restart removed a dirty bitmap from a snapshot's export](bug-agent-restart-drops-dirty-bitmap.md)
- [A reconnection during a migration lost the dirty log](bug-agent-restart-loses-dirty-log.md)
- [A restart unbooked raised reservations](bug-agent-restart-unbooks-reservations.md)
- [The agent had no socket for 180 s](bug-agent-without-socket.md)
- [`--allow-reconnect` made the agent forget an idle client](bug-allowed-client-is-forgotten.md)
- [A read that was answered during a swap still waited after it](bug-answered-read-waits-after-swap.md)
- [Shards split their file system wrongly, and only once](bug-appended-shard-overbooks-file-system.md)
- [An attach delayed the agent's stop by 60 s](bug-attach-delays-agent-stop.md)
- [An attach returned the export of a renamed volume](bug-attach-returns-renamed-volume.md)
- [Attached snapshots used space that admission had sold](bug-attached-snapshots-use-unbooked-space.md)
- [The audit log lost changes, and the restore did not notice](bug-audit-log-rotation-revives-token.md)
- [The agent forgot a client that had yet to reconnect](bug-awaited-client-is-forgotten.md)
- [Scattered bad map pages stalled a checkpoint for 30 s each](bug-bad-map-pages-stall-checkpoint-serially.md)
- [After one bad sector, a checkpoint discarded map pages with temporary errors](bug-bad-sector-discards-other-pages.md)
- [The benchmark reported cap misses that did not happen](bug-bench-reports-false-cap-miss.md)
- [Block status requests delayed their neighbors](bug-block-status-stalls-agent-core.md)
- [Windows against a link's queue cut two reservations](bug-bulk-tenants-starve-recovery.md)
- [Aggressors take bursty premium volumes above their budget](bug-bursts-miss-budget-beside-aggressors.md)
- [A volume within its reservation got `busy` on idle shards](bug-busy-within-reservation.md)
- [A standby accepted requests](bug-cancelled-migration-stale-write.md)
- [A client that connected on a full disk was never recorded](bug-client-list-save-not-repeated.md)
- [Concurrent tenant updates undid each other](bug-concurrent-tenant-updates-undo-each-other.md)
- [A new connection stopped a polling core for 30 ms](bug-connections-stall-polling-core.md)
- [Plain use on Btrfs took both replicas offline](bug-copy-on-write-file-system-fails-store.md)
- [A corrupt last block could be neither overwritten nor trimmed](bug-corrupt-last-block-cannot-be-overwritten.md)
- [A takeover trusted a restarted member](bug-corrupt-log-end-loses-write.md)
- [The repair of a corrupt map page can fill its store](bug-corrupt-map-page-fills-store.md)
- [Irreparable members hid another volume's corrupt block](bug-corrupt-member-list-hides-damage.md)
- [A takeover that could not read a tail never ended](bug-corrupt-tail-block-blocks-takeover.md)
- [A crash during the start dropped the saved vhost-user sessions](bug-crash-during-start-drops-session.md)
- [A crash just after a handover lost its record](bug-crash-forgets-handover.md)
- [A volume was confirmed before any backup had its key](bug-creation-precedes-backup.md)
- [Degraded stripes fail over when the whole network becomes slow](bug-degraded-stripes-fail-over-on-slow-network.md)
- [A delayed heartbeat gave up a store, and a takeover lost its write](bug-delayed-heartbeat-gives-up-store.md)
- [A dead TCP client's writes replaced its successor's](bug-delayed-tcp-write-replaces-successor.md)
- [A lease was mistaken for an attachment](bug-delete-attached-volume-during-repair.md)
- [A deletion dropped the I/O that was still queued](bug-delete-drops-queued-usage.md)
- [With a node down, a deletion's space was sold before it was free](bug-deletion-with-node-down-refuses-writes.md)
- [A restart disconnected a stopped guest](bug-destination-restart-hangs-guest.md)
- [A detach just after a restore fenced a migration's destination](bug-detach-after-restore-fences-destination.md)
- [A detach closed an idle connection while another still wrote](bug-detach-closes-idle-connection-early.md)
- [A disconnected client wrote into a later attachment](bug-disconnected-client-writes-into-later-attachment.md)
- [Drains, removals and the formatting of a quarantined store ignored orphans](bug-drain-and-remove-discard-orphans.md)
- [A drain blocks the drain of a failing disk](bug-drain-blocks-failing-disk-drain.md)
- [A drain and the move of an excluded replica waited for each other](bug-drain-deadlocks-with-excluded-replica.md)
- [A restart of a draining node overbooked the others](bug-drain-overbooks-after-short-silence.md)
- [A drain overbooked the stores of witnesses](bug-drain-overbooks-witness.md)
- [The status did not say what a drain waits for](bug-drain-status-omits-cause.md)
- [A drained shard was filled again after its store was formatted](bug-drained-shard-refills-after-quarantine.md)
- [An emptied etcd fenced attached volumes](bug-empty-etcd-fences-holders.md)
- [A full etcd started rebuilds of live nodes](bug-etcd-quota-counts-as-node-silence.md)
- [Each stall of etcd started replacement_timeout again](bug-etcd-stall-restarts-replacement-timeout.md)
- [The C++ example failed with `busy`](bug-example-fails-with-busy.md)
- [`keel volume explain` forgot a recent stall](bug-explain-forgets-recent-worst-second.md)
- [`keel volume explain` blamed a failover of four years](bug-explain-reports-negative-failover-time.md)
- [A failed forced attach fenced its successor](bug-failed-attach-fences-successor.md)
- [Each retry of a failed shard cancelled its rebuild](bug-failed-disk-retry-cancels-rebuild.md)
- [A failed start dropped the saved vhost-user sessions](bug-failed-start-drops-session.md)
- [A test's maintenance was refused after an unplanned failover](bug-failover-before-maintenance.md)
- [A fenced TCP client wrote into a later attachment](bug-fenced-tcp-client-writes-into-later-attachment.md)
- [A restore took missing members for proof](bug-finish-restore-ignores-offline-shards.md)
- [The fio engine stopped polling after `busy`](bug-fio-busy-stops-polling.md)
- [The fio engine failed obscurely with offloaded submission](bug-fio-offload-attaches-twice.md)
- [Reserved writes on flash broke a budget](bug-flash-sold-at-burst-rate.md)
- [A forced attach changed a standby's protocol](bug-forced-attach-changes-standby-protocol.md)
- [A forced attach dropped `--allow-stale-memory`](bug-forced-attach-drops-stale-memory-permission.md)
- [Forked clients repeated request identifiers](bug-forked-clients-repeat-request-ids.md)
- [Syncs that never caught up with a busy volume](bug-frequent-snapshots-prevent-rejoin.md)
- [A stripe waits without limit for space on one member](bug-full-member-blocks-stripe.md)
- [A stale replica in a full store stayed stale](bug-full-stale-replica-blocks-reads.md)
- [A store that had filled its file system could not be calibrated](bug-full-store-cannot-open-without-calibration.md)
- [Trims of empty ranges used up a full store's reserve](bug-full-store-refuses-large-trims.md)
- [Writes waited without limit for a full witness](bug-full-witness-blocks-writes.md)
- [Admission sold more than a core serves within the budgets](bug-fully-booked-cluster-misses-budget.md)
- [The test guest's cluster timed out on a loaded host](bug-guest-cluster-times-out.md)
- [Parallel tests built the same guest image at once](bug-guest-image-has-no-lock.md)
- [A disk that could not read half of its blocks counted as healthy](bug-half-unreadable-disk-counts-as-healthy.md)
- [A stuck request made a handover block the guest](bug-handover-waits-for-stuck-request.md)
- [A hidden former client cannot attach again](bug-hidden-client-cannot-attach-again.md)
- [A host's release missed the programs that use the library](bug-host-release-misses-library.md)
- [Overlapping requests stalled a client core](bug-hot-block-stalls-agent-core.md)
- [One hung controller got a healthy destination fenced](bug-hung-controller-fences-destination.md)
- [A node's record was taken for the health of its stores](bug-hung-disk-counts-as-healthy.md)
- [An idle holder left an obsolete delta on a rolled-back witness](bug-idle-holder-leaves-obsolete-delta.md)
- [An idle holder left a restarted witness unconfirmed](bug-idle-holder-leaves-witness-unconfirmed.md)
- [Imports fill a link's queue before they have a congestion window](bug-imports-fill-link-at-start.md)
- [Tests that failed now and then](bug-intermittent-test-failures.md)
- [A new attach let the clients of a fenced export back in](bug-interrupted-attach-revives-fenced-client.md)
- [A joint view confined a client that paces](bug-joint-view-confines-pacing-client.md)
- [A controller could not load its records from an older etcd](bug-large-page-blocks-controller-start.md)
- [Neighbors' large reads took a skewed volume's reservation](bug-large-reads-take-shifted-reservation.md)
- [A large vhost-user-blk write waited for other volumes](bug-large-vhost-write-waits-for-stalled-volumes.md)
- [A claim at the end of a restore revived a deleted predecessor](bug-late-claim-revives-deleted-predecessor.md)
- [An abandoned attempt took effect after its command had returned](bug-late-request-takes-effect.md)
- [An error told a host the name of a volume that was not assigned to it](bug-lease-report-leaks-volume-name.md)
- [An agent at its descriptor limit aborted in libgcrypt](bug-libgcrypt-aborts-at-descriptor-limit.md)
- [The library crashed its program at exit](bug-library-crashes-at-exit.md)
- [Accepted requests waited for seconds instead of getting `busy`](bug-long-waits-without-busy.md)
- [A lost reply to a heartbeat made a working store count as hung](bug-lost-reply-counts-store-as-hung.md)
- [A volume could not fail over after a swap whose reply was lost](bug-lost-swap-reply-blocks-failover.md)
- [Lowering a cap during a stall confined a client that paces](bug-lowered-cap-confines-pacing-client.md)
- [Any maintenance silenced the redundancy alert](bug-maintenance-silences-redundancy-alert.md)
- [Many corrupt blocks stalled reads and rebuilds](bug-many-corrupt-blocks-hang-reads.md)
- [A migration's source repeated old writes](bug-migrated-source-replays-writes.md)
- [After a live migration on one TCP export, the guest's writes failed](bug-migration-on-tcp-export-fails-writes.md)
- [A migration repeated the wrong requests](bug-migration-with-agent-down.md)
- [Space was sold again before a node had heard of its deletion](bug-missed-deletion-refuses-admitted-writes.md)
- [A missing member made a resize fail](bug-missing-member-refuses-resize.md)
- [A modified client exceeds its cap](bug-modified-client-exceeds-cap.md)
- [Names could contain C1 control characters](bug-name-accepts-c1-controls.md)
- [An agent in a PID namespace forgot an idle client](bug-namespace-client-is-forgotten.md)
- [Admission sold the space of orphans](bug-orphans-use-unbooked-space.md)
- [A queue in the network gave no `busy` to a program that polls rarely](bug-overload-without-busy.md)
- [An overloaded controller counted live nodes as down](bug-overloaded-controller-counts-nodes-down.md)
- [One refused batch lost all of a host's claims](bug-oversized-claim-batch-loses-volumes.md)
- [A restore never ended if a node's inventory exceeded 32 MiB](bug-oversized-inventory-blocks-restore.md)
- [Writers of partial blocks got 63% of their reservation](bug-partial-block-writes-miss-reservation.md)
- [Two machines that paused together read old data](bug-paused-machines-read-old-data.md)
- [A pending increase waited for moves that it no longer needed](bug-pending-increase-keeps-impossible-moves.md)
- [A pending resize and a drain waited for each other](bug-pending-resize-blocks-drain.md)
- [A pending resize blocked the rebuild of another volume](bug-pending-resize-blocks-rebuild.md)
- [A pending resize takes the space of other volumes' witnesses](bug-pending-resize-takes-witness-space.md)
- [A second poll, or a second context, starved a program's completions](bug-poll-after-submit-starves-gate.md)
- [`poll` consumed a `wake`](bug-poll-consumes-wake.md)
- [A tighter tier starved the others on a client core](bug-premium-volumes-starve-lower-tier.md)
- [One QEMU could stall or crash the agent](bug-qemu-stalls-or-crashes-agent.md)
- [A short read outage makes the scrubber skip the rest of its pass](bug-read-outage-skips-scrub.md)
- [Reads that never complete, and two clocks that stop together](bug-reads-never-complete-on-slow-network.md)
- [Reads waited for a sync that a full replica refused](bug-reads-stall-with-full-replica-and-no-witness.md)
- [A very slow device was never emptied](bug-rebalancer-ignores-very-slow-device.md)
- [The rebalancer filled a disk that kept failing](bug-rebalancer-refills-failed-disk.md)
- [The rebuild after a node's death failed admitted writes](bug-rebuild-fills-store.md)
- [A rebuilt replica did not report the blocks that it had stored as lost](bug-rebuild-hides-lost-blocks.md)
- [A rebuild took the space of a witness that nothing would free (partly fixed)](bug-rebuild-takes-needed-witness-space.md)
- [A rebuild waited for the space of deleted snapshots](bug-rebuild-waits-for-deleted-snapshots.md)
- [A resync exceeded the recovery limit](bug-recovery-exceeds-limit.md)
- [A refused deletion had deleted snapshots](bug-refused-delete-removes-snapshots.md)
- [A refused forced attach fenced the holder](bug-refused-forced-attach-fences-holder.md)
- [A crash lost the records that the state directory had refused](bug-refused-records-are-lost-at-a-crash.md)
- [A refused store was modified](bug-refused-store-is-modified.md)
- [A released host kept writing after a rollback](bug-released-host-writes-after-rollback.md)
- [A removed node without an online store activated itself](bug-removed-node-reactivates-itself.md)
- [After a rename, a restart changed the export's name](bug-rename-changes-export-name-at-restart.md)
- [Renames broke retries](bug-rename-retry-fails.md)
- [A repair from the witness cost a replica its snapshot](bug-repair-from-witness-skips-snapshot.md)
- [A repeated detach left a stale replica that counted as clean](bug-repeated-detach-hides-stale-replica.md)
- [Repeated reads were missing from the dirty log](bug-repeated-read-not-logged.md)
- [Replacing a token took a node down](bug-replaced-token-takes-node-down.md)
- [A restore replayed requests instead of their effects](bug-replayed-rollback-replaces-other-volume.md)
- [A request at its own cap was called stalled](bug-request-at-its-cap-called-stalled.md)
- [A fully booked cluster misses reservations with a node down or a moving hot stripe](bug-reservations-missed-with-node-down.md)
- [Reads waited for a store's growth](bug-reserved-first-writes-stall-reads.md)
- [A guest that was stopped during a restart sees no resize](bug-resize-after-paused-restart.md)
- [A guest missed a resize during its pause](bug-resize-during-queue-stop.md)
- [A restart during a queue's stop hung the guest](bug-restart-during-queue-stop-hangs-guest.md)
- [A node's restart forgot its known corrupt blocks](bug-restart-forgets-corrupt-blocks.md)
- [A node's restart under 2,000 clients breaks the budgets](bug-restart-storm-widens-tail.md)
- [A restore adopted members that a salvage had discarded](bug-restore-adopts-replica-discarded-by-salvage.md)
- [A restore cancelled drains](bug-restore-cancels-drain.md)
- [The members of an attached snapshot became orphans](bug-restore-counts-attached-snapshot-as-orphans.md)
- [A restore without a stripe's replicas deleted snapshots](bug-restore-deletes-snapshots-of-logged-volume.md)
- [A restore detached the volume of a host that was down](bug-restore-detaches-volume-of-silent-host.md)
- [A restore dropped the logged state of what was newer than the backup](bug-restore-drops-assignments-of-new-volume.md)
- [A restore dropped both members to which an unreachable holder wrote](bug-restore-drops-pair-of-unreachable-holder.md)
- [A volume stayed degraded after a restore](bug-restore-drops-report-of-delayed-holder.md)
- [A restore fenced a running host that was in standby](bug-restore-fences-standby.md)
- [A restore forgot that a takeover had given up a replica](bug-restore-forgets-abandoned-replica.md)
- [After the loss of etcd, nodes formatted missing stores](bug-restore-formats-missing-store.md)
- [A restore grants a pending increase](bug-restore-grants-pending-increase.md)
- [A restore lost the drain of a store that was offline](bug-restore-loses-drain-of-offline-store.md)
- [A restore turned an interim reservation into an override](bug-restore-makes-interim-reservation-permanent.md)
- [A restore did not notice that its logs ended early](bug-restore-misses-end-of-logs.md)
- [A restore replayed the log of an earlier cluster](bug-restore-replays-log-of-previous-cluster.md)
- [A claim reverted rates that the backup had](bug-restore-reverts-rates-in-backup.md)
- [A restore gave a deleted predecessor to a fenced holder](bug-restore-revives-holder-of-deleted-predecessor.md)
- [A deleted volume counted as attached after a restore](bug-restore-revives-holder-of-deleted-volume.md)
- [A restore without logs made orphans of attached snapshots](bug-restore-without-logs-orphans-readers.md)
- [A restored cluster accepted another cluster's store](bug-restored-cluster-accepts-foreign-store.md)
- [A restore gave two snapshots one name](bug-restored-snapshot-name-repeats.md)
- [A standby that detached during a restore stayed recorded](bug-restored-standby-cannot-detach.md)
- [A sync skipped the blocks of a page that its target could not read](bug-resync-skips-blocks-after-read-error.md)
- [A disk that returned after a restore took its node down](bug-returning-disk-takes-node-down-after-restore.md)
- [Under load, a returning node stays degraded and live nodes count as down](bug-returning-node-under-load.md)
- [A former shard's disk was overwritten although it had other data](bug-reused-disk-is-formatted.md)
- [A revived predecessor replaced its successor](bug-revived-predecessor-takes-lineage.md)
- [A revoked token committed an attach](bug-revoked-token-commits-attach.md)
- [ThreadSanitizer reported a race on a closed ring's descriptor](bug-ring-descriptor-race-report.md)
- [Deleting a temporary snapshot dropped the bitmaps of older ones](bug-rollback-drops-dirty-bitmap.md)
- [A rollback grants a pending increase](bug-rollback-grants-pending-reservation.md)
- [A rollback granted a pending resize](bug-rollback-grants-pending-resize.md)
- [A rollback keeps reporting a lost block that no volume or snapshot has](bug-rollback-keeps-lost-block.md)
- [Snapshots from before a rollback could not be salvaged](bug-salvage-omits-predecessor.md)
- [Scattered trims were not counted as checkpoint work](bug-scattered-trims-fill-the-log.md)
- [A second compute host cuts off the first host's library programs](bug-second-host-cuts-off-library.md)
- [A second restore hid the writes since the first](bug-second-restore-hides-writes.md)
- [A second restore ignored effects that had been rotated away](bug-second-restore-ignores-rotated-effects.md)
- [Several volumes that skew onto one shard miss their reservations](bug-skewed-volumes-miss-reservations.md)
- [A bad sector that is slow to fail is never repaired](bug-slow-bad-sector-is-never-repaired.md)
- [One disk took its node's healthy shards down](bug-slow-disk-stops-heartbeats.md)
- [Slow requests escaped the backlog limit](bug-slow-requests-escape-backlog-limit.md)
- [One slow source stalled a shard's other copies](bug-slow-source-stalls-other-copies.md)
- [Small writes waited behind their volume's large writes](bug-small-requests-wait-behind-own-large-write.md)
- [Small writes waited behind their volume's throttled large write](bug-small-writes-wait-behind-throttled-write.md)
- [An attached snapshot kept the caps from its attach](bug-snapshot-export-ignores-lowered-cap.md)
- [A snapshot lacked a dead client's writes](bug-snapshot-misses-dead-client-writes.md)
- [Snapshots overbooked a store that was offline](bug-snapshot-overbooks-offline-store.md)
- [A snapshot's read fails although a stale replica has the block](bug-snapshot-read-fails-with-stale-replica.md)
- [A snapshot's read fails although the witness has the block](bug-snapshot-read-ignores-witness.md)
- [A corrupt block that a snapshot's read finds stays corrupt in the volume](bug-snapshot-read-leaves-corruption.md)
- [An attached snapshot could not fail over without a controller](bug-snapshot-reader-waits-for-controller.md)
- [A snapshot rotation without heartbeats stopped a volume](bug-snapshot-rotation-hangs-volume-without-heartbeats.md)
- [Rotating snapshots kept the scrubber from finishing](bug-snapshot-rotation-stalls-scrubber.md)
- [The controller accepted any sequence for a snapshot](bug-snapshot-sequence-of-later-lease.md)
- [The roles of a live migration were lost or reversed](bug-source-loses-role.md)
- [A split write outlived its migration](bug-split-write-outlives-migration.md)
- [A controller with a stale cache dropped a holder's report](bug-stale-cache-drops-report.md)
- [The remedy for stale memory overwrote a guest's second disk](bug-stale-memory-remedy-overwrites-second-disk.md)
- [The error for a stale read never ended](bug-stale-read-error-is-permanent.md)
- [NBD requests waited for memory without limit](bug-stalled-exports-block-large-requests.md)
- [One volume's client took all TCP connections of the agent](bug-stalled-tcp-clients-exhaust-gateway.md)
- [The simulator waited for an idle standby after a restore without logs](bug-standby-detach-before-restore.md)
- [An export without the lease enforced an old size](bug-standby-stale-size.md)
- [Repairs that could not progress blocked the others](bug-stuck-repairs-hold-all-leases.md)
- [One waiting read made the library refuse all other requests](bug-stuck-request-refuses-all.md)
- [The holder guessed when a member was gone for good](bug-swapped-disks-count-as-lost.md)
- [A takeover misjudges an abandoned member](bug-takeover-reports-intact-member-lost.md)
- [A takeover waits for one absent node although nothing has restarted](bug-takeover-waits-for-new-member.md)
- [A lost TCP packet delays a failover to 0.85 s](bug-tcp-stall-delays-failover.md)
- [One tenant's updates starved the rebuilds](bug-tenant-updates-starve-rebuild.md)
- [One node with a throttled link stalls requests for over 10 s](bug-throttled-node-stalls-requests.md)
- [Appends on a timer got `busy` on idle shards](bug-timer-appends-get-busy.md)
- [A program that polls on a timer fails over late](bug-timer-poll-delays-failover.md)
- [A program that polls on a timer cannot reach its cap](bug-timer-poll-misses-reservation-near-cap.md)
- [A program that polled on a timer got no completions](bug-timer-poll-stalls-volume.md)
- [A temporary read error of data blocks fills the store](bug-transient-data-error-fills-store.md)
- [A temporary read error of a map page fills the store](bug-transient-map-error-fills-store.md)
- [A read error was taken for the loss of blocks](bug-transient-read-error-discards-map.md)
- [Background work that no volume is charged for](bug-uncharged-background-work.md)
- [An upgraded cluster kept host tokens that attached every volume](bug-unlimited-host-tokens-after-upgrade.md)
- [Unreadable superblocks hid a failing disk](bug-unreadable-superblocks-hide-failing-disk.md)
- [Two unreadable superblocks stalled a checkpoint for ever](bug-unreadable-superblocks-stall-checkpoint.md)
- [An agent that served nothing counted as healthy](bug-unresumed-export-counts-as-healthy.md)
- [A disk that could be read but not written blocked a takeover for ever](bug-unwritable-disk-blocks-takeover.md)
- [An agent dropped each lease that it could not record](bug-unwritable-state-directory.md)
- [The upgrade from 0.1.0 fenced a volume that had been repaired](bug-upgrade-fences-repaired-volume.md)
- [A very slow source stalled a shard's other copies](bug-very-slow-source-stalls-other-copies.md)
- [Waiting attaches blocked every command of the agent](bug-waiting-attaches-block-agent-commands.md)
- [A drain without a target blocked the drain of another member](bug-waiting-drain-blocks-other-drain.md)
- [A drain without a target kept an obsolete move](bug-waiting-drain-keeps-obsolete-move.md)
- [Tests that had become weaker](bug-weakened-tests.md)
- [Weighted shares err by more than 10%](bug-weighted-shares-err.md)
- [A withdrawn token became valid again](bug-withdrawn-token-becomes-valid.md)
- [Zeroing with `NO_HOLE` was not one request](bug-zero-fill-overwrites-later-write.md)
