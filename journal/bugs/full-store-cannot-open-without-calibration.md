# A store that had filled its file system could not be calibrated

Script: `full_store_cannot_open_without_calibration`. Found by a model that tested the store.

**Symptom.** After the operator deleted `<path>.calibration`, as the manual suggests, the node exited for lack of 16 MiB.

**Cause.** The calibration of a file needs scratch files, and a store's file may take all free space and never shrinks.

**Fix.** Without that space, the node measures reads of the store's own file, as it does for a block device. It does not
save that estimate.

**Cost.** Until a start with free space, a write is assumed to cost three reads.

**Test.** `test_store_opens_on_a_full_file_system_without_a_calibration`.
