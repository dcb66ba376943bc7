# An interrupted image copy kept a Cinder volume on its host

Found by a model that [followed the OpenStack guide](../guides-trial.md).

Cinder attaches a volume to its own host for an image copy or a backup, and records no attachment for that. After a crash, or an error in the detach,
it or an administrator resets the volume's state, without a `terminate_connection`. The mapping and the assignment stayed. Every other host was then
refused with advice about live migration, and Keel does not delete or roll back an attached volume.

Before an attach, a deletion or a revert, the driver now releases the other hosts of a volume for which Cinder has no attachment beside the
reserved one. It refuses if the device is mounted. A real `cinder-volume` was then killed during an upload, and the other host attached the volume.

A label for the duration of each copy, with a cleanup at the driver's start, was rejected. A label that outlived its copy would make a
later restart take the volume from an instance. Cinder's `clear_download` covers no upload.

**Tests.** `test_mapping_of_an_interrupted_image_copy_is_released` and `test_attachment_without_a_connector_keeps_its_mapping`.
