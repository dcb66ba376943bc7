# The status does not say what a drain waits for

Found by the models that developed the controller. **Open;** no fix was attempted.

When `keel node drain --wait` times out, it says that `keel cluster status` shows what delays the drain. If the other
shards have no IOPS left to book, the status says only that the node "is draining and still has members", and that the copy
is "waiting". [The detection of stalled repairs](bug-stuck-repairs-hold-all-leases.md) does not change that, because no
copy ever starts. `Placer::place_replacement` returns no reason, and only the leader calls it, while any controller answers
for the status.

`DrainStatusTest.StatusNamesTheIopsCapacityThatADrainWaitsFor` books five nodes in full and drains one. It is an expected
failure. With a sixth node the drain finishes.

With 155 volumes, that control stopped after 64 of them, which is the limit of repair leases. The fixture's engine reports in
every round, so its leases never become idle. With an engine that reports once and then releases, the drain finished. The test
uses fewer volumes instead.
