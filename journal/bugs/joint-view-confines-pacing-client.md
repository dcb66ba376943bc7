# A joint view confined a client that paces

Script: `joint_view_confines_pacing_client`. Found by a model that tested isolation.

**Symptom.** A swap request got no answer, the other replica crashed, and a volume that wrote at its cap was confined to 80% of it.

**Cause.** Each member counts half of a write against the caps, and a joint view has three members.

**Fix.** The candidate's append has no flags for the caps. It costs nothing. The shifted phase still counts three halves, which can demote a volume for a minute
if a joint view lasts many seconds while all its service is in that phase.

**Test.** `CapsTest.WritesOfAJointViewDoNotConfine`. Its cluster has three nodes, so two members share a shard, and before the fix that shard's limit tag held
the volume to 600 of 1,000 writes a second.
