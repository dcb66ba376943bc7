# A temporary read error of data blocks fills the store

Script: `transient_data_error_fills_store`, found by a model that tested the fix for [map pages](transient-map-error-fills-store.md).
Release 37dcc9b makes the same copies.

**Symptom.** 4 MiB of a 32 MiB volume with 50 snapshots were unreadable on one replica for 26 s. The store then used about 140 MiB for good, and
another volume got `ENOSPC` without overcommit, in three of four runs.

**Cause.** A repair copies a data block once for each layer that reads it. A checkpoint shares only copies whose entries were lost.

**Rejected.** Waiting until the error is final, as for map pages, would leave every block on a bad sector with one copy for 30 s more. It would
not help a block that is really corrupt either.

**Fix.** The step that shares the copies of lost blocks now takes every block that a merge replaces at an equal sequence. I had expected that to need other
reference counts. It needs one more condition: the newer layer's block must not be the one that is being replaced, whose sequence and checksum are equal too.
Each clone still gets one copy, and so does a layer that still waits for its base.

**Test.** `TemporaryDataErrorTest`, in which 128 blocks with eight snapshots took 784 more, and `RepairedBlockIsNotReplacedByTheCopyThatItReplaces`.
