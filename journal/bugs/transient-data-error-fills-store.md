# A temporary read error of data blocks fills the store

Script: `transient_data_error_fills_store`, found by a model that tested the fix for [map pages](transient-map-error-fills-store.md). It is open.
Release 37dcc9b makes the same copies.

**Symptom.** 4 MiB of a 32 MiB volume with 50 snapshots were unreadable on one replica for 26 s. The store then used about 140 MiB for good, and
another volume got `ENOSPC` without overcommit, in three of four runs.

**Cause.** A repair copies a data block once for each layer that reads it. A checkpoint shares only copies whose entries were lost.

**No fix was built.** Waiting until the error is final, as for map pages, would leave every block on a bad sector with one copy for 30 s more. It would
not help a block that is really corrupt either. The copies should be shared, which changes how checkpoints count references.

**Test.** `TemporaryDataErrorTest`, an expected failure: 128 blocks with eight snapshots take 784 more.
