# A label was changed, or its removal ignored, without an error

Found by a model that tested the operator's commands.

**How it showed.** A label with invalid UTF-8 was stored with U+FFFD in its place. `--remove-label team=a` succeeded and removed nothing.

**Cause.** The client's JSON encoder replaces invalid bytes before the controller validates them, and nobody validated a key to remove.

**Fix.** The client validates labels as it does names, and the controller validates the keys to remove. Removing an absent key still succeeds.

**Test.** `test_labels_select_volumes_and_outlast_a_rollback_and_a_restart`.
