# A temporary read error of a map page fills the store

Script: `transient_map_error_fills_store`, found by a model that tested the fix of [the corrupt page](corrupt-map-page-fills-store.md). 37dcc9b has it too.

**Symptom.** The root page of a 32 MiB volume with 20 snapshots was unreadable for 15 s. The store then used 223 of 235 MiB for good, and another volume got `ENOSPC`.

**Cause.** A repair copied the page's range once for each layer while the error was still temporary. The page then loaded, so the checkpoint
saw no lost entries and shared no copy.

**Fix.** A repair copies nothing from a listing that had a temporary error. The range stays reported, and later rounds check it again.

**Rejected**, by reading. If a checkpoint shared every replaced entry, it could replace a repaired block with the newer layer's corrupt one.

**Cost.** The repair of a map page on a bad sector starts after `read_error_timeout`, 30 s, instead of at once.

**Open.** The script's second case, `--corrupt --attached`: an attached snapshot is another member, so it gets its own copy as a clone does. No fix was tried, and no test has that case.

**Test.** `TemporaryMapErrorTest`. Without the fix, 8 MiB with three snapshots take 24 MiB more. 2,000 simulator seeds pass.
