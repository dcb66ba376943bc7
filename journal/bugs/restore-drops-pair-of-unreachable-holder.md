# A restore dropped both members to which an unreachable holder wrote

Script: `restore_drops_pair_of_unreachable_holder`, written by a model from a limit that this journal admitted.

**Symptom.** A holder reached nodes but no controller during a restore. The restore chose a former replica and one current replica. The holder
had failed over to the other two members, and all its later writes were lost.

**Cause.** Inventories are taken at different times. After one write in between, the true partner did not look current, and replicas went
before witnesses.

**Fix.** The choice is safe if both members are in the holder's membership, because every pair then includes one of them. The membership cannot
change without a controller, and the pair at the time of the loss has the highest view up to then. So the two highest accepted views are always in
it, whenever the inventories were taken. With more than two replicas to choose from, the view now decides before the role. With two, the role
still does, which saves a rebuild: either both are members, or one member is gone and the holder has only one pair left.

| Option | Result |
|---|---|
| Count any member of the newest view as current | The holder may also change its view between two inventories |
| Refuse to finish while shards see an unclaimed holder | The holder may be paused just then, and one cut-off host would block the whole cluster |

**Cost.** None measured. **Test.** `RestoreTest.FormerReplicaIsNotChosenOverAPartnerWithAnEarlierInventory`.
