# After one bad sector, a checkpoint discarded map pages with temporary errors

Found by a model that read the store's code; a unit test reproduced it. The fix of
[temporary read errors](transient-read-error-discards-map.md) left it in.

**Symptom.** One of eight map pages was a bad sector, and the device failed its other reads for 15 s. The checkpoint discarded all eight.

**Cause.** A checkpoint waited for only one bad sector, so that a dying disk would not stall its log for 30 s a page. After that it took each read error for final.

**Fix.** Each page in use gets its own timeout. While the checkpoint waits for one, it also retries the next leaves that it needs, up to 96, so their timeouts
run concurrently ([later extended](bad-map-pages-stall-checkpoint-serially.md)). Only pages of deleted trees are still given up at once after a bad sector, which leaks space and loses no data.

**Cost.** A checkpoint takes 30 s longer for each group of bad pages, and not once. If the log fills meanwhile, holders fail over.

**Tests.** `UnreadablePagesTest` in `tests/unit/store/read_error_test.cc`.
