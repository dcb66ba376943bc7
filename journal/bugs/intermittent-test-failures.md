# Tests that failed now and then

The cluster tests ran in a loop on a machine with a load of two to three times its CPUs, with and without ASan.

| Test | Failure | Cause | Change |
|---|---|---|---|
| `test_full_store_fails_writes_until_space_is_freed` | The status named a full store, and the next one was healthy | After a failover under load, a witness's delta filled the store until the replica had rejoined. A 2 s pause of a node shows that in 5 of 8 runs | The test writes until the store is full again, and judges the text and the exit code of one command |
| `test_each_cap_and_a_stall_are_named_from_any_controller` | The worst interval's bottleneck was the cap | The bottleneck is the largest part of the mean latency. The nodes returned within about a second, so the requests had waited longer for the cap in total | The outage lasts at least 3 s |
| `test_migration_survives_a_node_failure_and_restarts_of_the_source` | A node's kill caused no failover, in 1 of 60 runs | The node had answered late during the attach, so the first views had left it out | The test waits until the cluster is healthy |
| `test_state_opens_whole_and_stays_usable` | `keel dev up` found its etcd's port in use | By reading: nothing holds a cluster's ports while it is down, so another test's cluster can draw the same block | Each test binds its block's unused first port |
| `test_kernel_client_behind_qemu_nbd_survives_a_restart_of_every_daemon` | Its volume's creation found two of three nodes up | Heartbeats timed out in the emulated guest, which [can make a store count as hung](lost-reply-counts-store-as-hung.md) | After this refusal only, the setup repeats the creation for up to a minute |
| `test_database_and_its_clone_recover_after_an_import_and_a_node_kill` | PostgreSQL did not start on the clone, in 4 of 6 runs | The clone has the original server's lock files, and that process ID still existed. The machine's init process took over a minute to reap zombies | The benchmark removes those files from the clone, as `pg_basebackup` omits them, and prints the log of a failed start |
| `test_qemu_boots_with_the_documented_commands` | The NBD guest ended without its marker on the volume, once, at four times the machine's CPUs | Not confirmed, because its console was discarded. An emulated kernel that gets no CPU during its timer check panics, which ends QEMU without an error | The guests skip that check, and the test prints the console |

At that load, three tests of `test_guest.py` also failed, because the emulated controller did not answer in time. They are unchanged.

The first guess for the full store was a checkpoint that frees replaced blocks. Without a failover, the used space never
fell in six runs.
