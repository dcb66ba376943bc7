# A migration repeated the wrong requests

Script: `migration_with_agent_down`. Found by a model that tested live migration with QEMU and a scripted driver.

## How it showed

A migration switched while QEMU was disconnected from the source's agent. At the destination, 30 of 64 acknowledged writes
ran again from buffers that the guest had reused, and 30 requests never completed.

## Cause

The agent published completions in any order, and only the inflight file said which requests remained. QEMU does not migrate
that file. Without it, the destination assumed that the first `used_index` requests were the completed ones.

## Fix

`Ring` publishes in the order of submission, which makes that assumption true. Requests still run concurrently. Two details:

- Recovered requests were repeated in the order of their heads. That would break the order again, so they now follow the
  available ring. The inflight file is still read, because a guest may continue from an agent of an earlier release.
- A guest could have more requests in flight than its ring has entries. That is now a malformed ring, because the
  completions that wait are kept by slot.

Ordering only while the dirty log is enabled was rejected: a migration can begin while QEMU is disconnected. The rings cannot
show the gaps either, because the guest reuses their entries.

## Cost

A slow request delays the completion of the later ones in its queue, including reads behind a write that waits for a full
witness. `bench/vhost` measures the effect on throughput and latency.

## Tests

`SessionTest.UsedIndexAloneShowsWhichRequestsToRepeat`, `SessionTest.RequestsThatAnEarlierReleasePublishedOutOfOrderAreNotRepeated`
and `RequestTest.GuestCannotSubmitMoreRequestsThanItsRingHas`.

The script no longer has requests in flight at the crash, because it waits for the last ones to complete first. A variant that
interleaves slow and fast writes lost 13 of 42 acknowledged writes before the fix, and none after it, with 76 in flight.

## A bug of the fix

In order, a whole queue can complete behind one slow request and then reach the guest at once. A cluster test on a busy
machine saw 1.06 times the bandwidth cap after a node's pause. The dispatcher now passes completions to the used ring
through a cap gate, as the NBD server does with its replies. `SessionTest.CompletionsBehindASlowRequestKeepTheCap` shows
it. A model that read that change saw that a raised cap did not end the wait: `RaisedCapReleasesAHeldCompletion`.
