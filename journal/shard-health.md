# One health estimate for each shard

**Problem.** Four detectors with two timers judged a connection, and the holder combined them through seven predicates.
With 300 clients, a write waited 18 to 50 ms for a paused node.
