# `keel volume explain` blamed a failover of four years

Script: `explain_reports_negative_failover_time`. Found by a model that tested the operator's tools.

**Symptom.** For 1 MiB requests at the bandwidth cap, without any fault, it printed "Failover: 147573952589.668 ms (100%)".

**Cause.** `own_cap` lasted until a request's last slice was issued, but the piece that completed last could have been sent earlier. The remainder was negative,
became the failover time, and was read as unsigned.

**Fix.** `own_cap` ends when that piece is sent, so the parts are never negative and still add up to the latency. It costs nothing.

**Test.** `AccountingTest.CountsNoFailoverForALargeRequestAtItsCap`.
