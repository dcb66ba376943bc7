# The node died with SIGILL on QEMU's default CPU

Found by a model that tested the NVMe/TCP export in the emulated guest.

**How it showed.** Each node died at its start, in `Allocator::mark_free`, and the guest's installation waited for it without an end.

**Cause.** The store was compiled with `-mpopcnt`. The CPU model `qemu64`, which is also the default under KVM, lacks that instruction.

**Fix.** The option is gone. Adding the instruction to the test's CPU was rejected, because a user's virtual machine would still have crashed without a message.

**Cost.** In a loop on a busy host, a count takes 2.6 to 3.7 ns as a library call, against 0.4 to 0.5 ns. The restart times in
[store format 3](../store-format-3.md) were measured with the instruction, and not again.

**Test.** Every test of `tests/cluster/installation/test_guest.py` and `test_nvme_guest.py`.
