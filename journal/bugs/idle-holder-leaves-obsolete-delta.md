# An idle holder left an obsolete delta on a rolled-back witness

Found by a model that reviewed the simulator's fixed wait after a restore. At 37dcc9b it shows in seed 24024, if every
run has a restore and checks the redundancy before it sends a request.

**Symptom.** A restore accepted a witness's disk image from just before the witness dropped its delta. The image had
every promise, so the member did not count as lost. The stripe was clean, but the witness kept its blocks.

**Cause.** The holder had already told the witness of the clean view, and an idle holder sent it nothing more.

**Fix.** None of its own. A [restarted member now gets a renewal](corrupt-log-end-loses-write.md), which makes the
witness drop the delta. The simulator now waits for that renewal instead of 5 s. 5,000 seeds with those settings pass.

**Wrong guesses.** Two first versions of the test did not reach the state: the holder replaced a witness whose image
lacked the last promise, and a later image was already empty.

**Test.** `RestartedMemberTest.IdleHolderRemovesObsoleteDeltaOfRolledBackWitness`, which the mutation
`restarted_member_gets_no_renewal` fails.
