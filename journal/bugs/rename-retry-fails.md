# Renames broke retries

Scripts: rename_retry_fails, renames_evict_deleted_request_ids. Found by a model that tested the controller's API.

A repeated rename by name got 404, although it had succeeded. A repeated creation of a volume that had since been renamed
got "has since been deleted". And 1,200 renames made the cluster forget 4 of its only 40 deletions, so that retries created
those volumes again.

An update selected its volume by the old name before it looked for its `request_id`. A rename is recorded like a deletion,
to keep a delayed creation from taking the old name, and used the same lists, with one more entry for each rename.

A rename now looks for its `request_id` under the new name first. A creation whose `request_id` is recorded looks for a
volume that still has it. Renames, and snapshots with their attachments, have lists of their own, without duplicates.

That search reads all of the tenant's volumes, but only for such a retry. A rename by name that is repeated after a second
rename still needs `volume_id`, which the command line always sends.

The tests are `VolumeUpdateTest.RenameByNameIsRepeatable` and
`CreationIsRepeatableAfterRenamesAndRenamesEvictNoDeletion`.
