# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time; the [manual](../README.md#documentation) describes the present.
[experiments/](experiments) has the designs that were built and rejected.

## Results

- [Where the time goes](where-the-time-goes.md)
- [Lone requests: every target, and where the time goes now](lone-request-targets.md)
- [Results after the change to one transport](results-one-transport.md)
- [Results after the request path's redesign](results-request-path.md)
- [The cost of the correctness fixes](cost-of-correctness-fixes.md)
- [Full results of release 0.1.0](results-0.1.0.md)
- [The baseline](baseline.md)
- [The distance to the roofline, and the targets that remain](roofline.md)
- [Vitastor and Ceph, with 4 and 250 clients](peers.md)
- [400 storage machines](fleet-run.md)
- [The main job on 400 machines with one transport](fleet-one-transport.md)
- [Keeping a host's volumes on few stores](host-locality.md)
- [Sharing packets at the fleet's rate](packet-sharing.md)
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
- [What a core sells on each network](admission-by-back-end.md)
- [What an agent admits, and its memory](agent-admission.md)
- [`busy` by time](busy-by-time.md)
- [Ten times the peak](sustained-overload.md)
- [Holding recovery between its reservation and its limit](recovery-budget.md)
- [A node restarts under 2,000 clients](reconnect-storm.md)
- [Failure detection in an overloaded fleet](congestion.md)
- [A budget for pings](ping-budget.md)

## Network and polling

- [The cost of a lone request](lone-requests.md)
- [A short path for a lone request](short-path.md)
- [A shard receives in stages](staged-receive.md)
- [Datagrams beside TCP](datagrams.md)
- [The packet port, and AF_XDP](af-xdp.md)
- [One transport, and the switch to it](one-transport.md)
- [Why the tail exploded at half of the peak rate](saturated-shards.md)
- [Hundreds of backlogged clients](backlogged-clients.md)
- [One delay-based window](congestion-window.md)
- [Flow control and failure handling over it, and slow machines](flow-control.md)
- [Bulk transfers and shared packets over it](bulk-transfers.md)
- [A MAC on every packet](packet-authentication.md)
- [Batching the connections of backlogged clients](batching.md)
- [One connection for each shard, not for each volume](shared-connections.md)
- [Sending without a copy](socket-copies.md)
- [`epoll` or io_uring for sockets](epoll-or-io-uring.md)
- [When an idle reactor spins](idle-polling.md)

## Replication and failover

- [From the replication model to running code](replication-protocol.md)
- [Three copies](three-copies.md)
- [Converting between two and three copies](conversion.md)
- [Replacing a witness inside the view](witness-replacement.md)
- [The wait after a power loss stays](wait-after-power-loss.md)
- [Spreading the rebuild of a lost disk](rebuild-spread.md)
- [Client fan-out or primary-backup forwarding](write-fan-out.md)
- [Failing over while a swap is unanswered](joint-views.md)
- [A read lease that survives a stopped clock](read-lease.md)
- [Meeting the failover targets](failover-targets.md)
- [Telling a killed node from a stalled one](killed-nodes.md)
- [A fully booked cluster through a kill](booked-through-a-kill.md)
- [Lost packets of lone requests](lossy-lone-requests.md)
- [Where the main job's slowest 1% spend their time](main-job-tail.md)
- [Avoiding a replica that is late](late-replicas.md)
- [One health estimate for each shard](shard-health.md)
- [False failovers, and the last milliseconds of a fault](false-failovers.md)
- [When a slow member leaves the pair](slow-members.md)
- [Moving members off a slow device](slow-devices.md)
- [Accepting a store at start](store-acceptance.md)
- [Salvaging a stripe from one replica](salvage.md)

## Store and media

- [Store: deltas over immutable trees](store-deltas-and-checkpoints.md)
- [The store at 8 to 16 TiB: format 3](store-format-3.md)
- [The store's CPU time, and sequential writes](store-cpu.md)
- [The store's CPU time and long checkpoints at 8 TiB](store-cache-misses.md)
- [Admission books a full store](full-store-admission.md)
- [Background work that one volume causes](store-isolation.md)
- [Trims cost space](trims.md)
- [Zeroing an empty TiB](zeroing.md)
- [Pacing checkpoints for flash](checkpoint-pacing.md)
- [Freeing the blocks below a lost map page](leak-search.md)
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
- [Group snapshots](group-snapshots.md)
- [The format of backups in a bucket](bucket-format.md)
- [The backup daemon and its jobs](backup-daemon.md)
- [Keeping clones thin when they move](clone-sharing.md)
- [Images, and clones that do not crowd their parent](images.md)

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
- [NVMe/TCP as the host's block device, and its secret](nvme.md)
- [The CSI driver](csi.md)
- [The Cinder driver](cinder.md)
- [A trial of the guides for Linux hosts, Kubernetes and OpenStack](guides-trial.md)
- [One volume on several cores: dedicated network cores](network-cores.md)
- [One volume on several cores](several-cores.md), and before that [idle cores that send](send-offload.md)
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
- [A review by a model that did not write the code](code-review.md)
- [The duration of CI](ci-time.md)
- [Grouping the sources by plane](source-layout.md)
- [The development cluster](development-cluster.md)
- [Maintenance of a node](maintenance.md)
- [Feature levels](feature-levels.md)
- [When the next restart is safe](health-check.md)
- [Metrics, and deciding when a promise is missed](monitoring.md)
- [What `50gb` means](size-units.md)

## Tests and benchmarks

- [The deterministic simulator](simulator.md)
- [Fault testing on real processes](fault-testing.md)
- [One command that checks the promises](promise-check.md)
- [What a million seeds and all mutations found](million-seeds.md)
- [Fuzzing](fuzzing.md)
- [The load generator](load-generator.md)
- [One benchmark on many machines](distributed-bench.md)
- [The main job with the maps of a TiB](large-maps.md)
- [The main job on aged stores of 8 TiB](aged-cluster.md)

## Bugs

[bugs/](bugs/README.md) has one entry for each bug, with its cause, the attempts and the cost of its fix.
