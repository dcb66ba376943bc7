# One refused batch lost all of a host's claims

Scripts: `long_snapshot_name_blocks_claims` and `oversized_claim_batch_loses_volumes`, found by a model that tested the limits.

**Symptom.** During a restore, every lease report of an agent got the status 400. The count of claimed volumes stopped rising, which is the
operator's signal to finish. The host's volumes that were newer than the backup then lost their keys, including those of other tenants.

**Cause.** A holder sends all its claims in one batch, and repeats it until it succeeds. An attached snapshot whose `VOLUME@SNAPSHOT` had more than
255 bytes failed the whole batch, and so did 1,000 volumes of 32 stripes, whose claims exceed 32 MiB.

**Fix.**

- The controller skips an invalid claim, and gives the reason in that report's answer. The holder logs it and repeats that claim, so a corrected
  `cluster_secret_file` still takes effect. An invalid volume name is no reason to lose a key: the volume becomes `restored-<ID>`.
- A batch ends at 4,096 stripes or 64 claims. Counting the request's bytes would have missed the *answer*: after a restore it has every grant, about
  160 MB for a full agent. The limit on claims keeps a batch within the request's timeout, because each recovered volume takes a transaction.
- A claim omits the base snapshots of a snapshot's lease, which can take 200 KiB.

Halving a refused batch at the holder would have needed no new field. But with a wrong secret, 4,096 volumes would each take a call in every period.

Three smaller faults of claims were fixed with these. A predecessor cannot be claimed, a claim assigns no volume of another tenant, and a recovered
volume keeps its `lineage_id`, on which its socket's path depends.

**Cost.** A host with more than 4,096 active stripes reports in several calls.

**Tests.** `RestoreTest.InvalidClaimsDoNotBlockTheOthersOfTheirBatch`, `LeaseManagerTest.DividesTheClaimsOfManyVolumes` and `RepeatsARefusedClaim`.
