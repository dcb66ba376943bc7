# An idle holder left a restarted witness unconfirmed

Found by a model that made the simulator wait for a holder's confirmation of every member, instead of a fixed 5 s. It
showed in 1 of 10,000 seeds.

**Symptom.** A witness restarted, and its idle holder could not reach it until the holder had closed its channels. The
stripe counted as clean, but the witness stayed [unconfirmed](corrupt-log-end-loses-write.md) until the next
request. If the holder and one replica then failed together, the takeover waited for `replacement_timeout`.

**Cause.** The changed grant made the holder connect for 30 s, whether or not it reached the witness. An unreachable
replica keeps the channels open, because it degrades the stripe. A witness does not.

**Fix.** A grant with a new generation of the witness's store clears the link's flag, and the holder keeps its channels
until the witness has answered a renewal.

**Cost.** An idle stripe keeps its channels while its restarted witness is unreachable.

**Test.** `RestartedMemberTest.IdleHolderConfirmsRestartedWitnessThatItReachesLate`.
