# A controller with a stale cache dropped a holder's report

Found by a model that read the controller, and confirmed by a test with a proxy that delays etcd's replies.

**How it showed.** A holder reported a degraded stripe to a controller whose cache lacked its attach. The request
succeeded, and the stripe stayed `clean`.

**Cause.** A report with activity counted as periodic, and was answered from the cache if it planned no write there. A
cache without the lease plans none. The holder omits the stripes after any answer, and the controller ignores a new
`report_number` without stripes, so the loss lasted until the report changed again.

**Fix.** A report with stripes is never periodic, so the controller first catches up with etcd.

**Cost.** Almost none: such a report nearly always writes, and then caught up before too.

**Test.** `test_lagging_controller_applies_the_first_report_of_a_lease`.
