# A test's maintenance was refused after an unplanned failover

Found by a run of CI, in `test_rolling_restart_of_every_process_fails_no_request` under ThreadSanitizer.

**Symptom.** `keel node maintain` refused, directly after `keel cluster status --wait-healthy` had passed.

**Cause.** The agent logged a failover between the two commands, on a machine that other tests kept busy. The refusal was right, and the test wrong.
Three other tests had the same two commands.

**Fix.** `DevCluster.maintain_node` waits and repeats the command, as its error advises. It accepts only that error, and only once for each failover
that the agent has counted, so a lasting refusal still fails the test. A failover from earlier in the test can excuse a wrong refusal. Requiring a new one
would fail whenever a failover is counted before the wait and reported after it.

**Check.** With a replica paused between the two commands, the old sequence got that error, and the new one passed at its second attempt.
