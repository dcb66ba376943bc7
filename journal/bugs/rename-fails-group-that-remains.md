# A rename failed `create-group`, and the group remained

Found by a model that tested group snapshots.

**How it showed.** Beside a loop that renamed one member, 3 of 40 commands failed with `volume "d" does not exist`, and their
groups were complete afterwards. The manual says that a failed command leaves no snapshot.

**Cause.** The controller plans the request a second time after it has waited up to 1 s for the holders, and looked the volumes
up by their names again. The client switched to identifiers, but only from its second request on.

**Fix.** The second plan uses the identifiers that the first one found.

**What remains.** If the reply to the first request is lost, its repetition has the names again, and fails after a rename. A caller
of the HTTP API avoids that with `volume_ids`.

**Test.** `test_rename_does_not_fail_the_request_of_a_pending_group`.
