# `keel volume map` reported success for an unusable mapping

Found by a model that tested the NVMe/TCP export.

**A replaced host.** After another NVMe host had connected, the kernel's controller tried to reconnect for ever, and held its I/O. `map`, also with
`--force`, found that controller and printed the device's path. It now waits up to 20 s until the controller is live, and names
the remedy if that controller is [fenced](../nvme.md#old-commands). Reconnecting under a new host NQN was rejected: the device would repeat its old writes after those of its successor.

**A persistent snapshot.** The serial number of a snapshot's device is the identifier of its reader, which each attachment generates. So
the printed path was gone after a boot, and `unmap`, which looks for the current serial number, left the unit enabled. `--persistent` now fails for a
snapshot. A serial number from the snapshot's name was rejected, because after a rename two snapshots could have the same one.

**Tests.** `test_io_and_map_fail_on_a_host_that_another_one_has_replaced` and `test_mapped_device_has_the_documented_properties`.
