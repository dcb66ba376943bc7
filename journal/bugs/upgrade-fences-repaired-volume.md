# The upgrade from 0.1.0 fenced a volume that had been repaired

Script: upgrade_fences_repaired_volume. Found by a model that tested the upgrade.

If the controllers of 0.1.0 outlived an agent by `holder_timeout` and repaired one of its volumes, the upgraded agent was
fenced, and its client got `EIO`. That repair erased the holder's name. Since host tokens of 0.1.0 reach only the volumes
that are attached on their host, the agent's resume got `not_found`, which it takes for a deletion.

Accepting the resume was rejected. A record of 0.1.0 does not tell a detach from a repair, epochs are small numbers, and
any former holder knows the volume's identifier. So a former holder could have read its successor's data.

The resume now gets `permission_denied` with the remedy. The agent logs that and repeats the resume, so the client's
requests wait until an administrator assigns the volume. The upgrade steps stop the controllers first, so that this
arises only for an agent that was already down.

The test is `AttachmentsTest.ImpliedHostIsNotFencedFromAnAttachmentWithoutAHolderName`.
