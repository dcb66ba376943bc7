# One host's barrier requests delayed the groups of all others

Found by a model that tested group snapshots.

**How it showed.** A host's token without any volume sent 900 requests to `/v1/leases/barrier` at once, with `wait_us=100000`.
They were answered 64 at a time, the last after 1.5 s. An arrival behind them waits as long, and a holder that has queued its
markers then withholds its completions for 1 s and fails its group. More than 64 holders of any groups would queue too.

**Cause.** A controller answered at once beyond 128 waiting requests. The route has 64 threads, so it never reached that limit.

**Fix.** At most 48 requests wait.

**Test.** `test_waiting_barrier_requests_leave_threads_for_other_arrivals`.
