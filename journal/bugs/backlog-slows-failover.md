# A queue in a shard delayed the detection of its failure by seconds

The learned timeout of prompt requests followed the shard's queue up to 630 ms, and `FailureDetector` takes several such timeouts.
On a short path it is now at most 20 ms above the minimum. `LearnedTimeoutTest` reproduces the bug on simulated time.
