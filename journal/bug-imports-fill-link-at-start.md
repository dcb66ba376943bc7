# Imports fill a link's queue before they have a congestion window

Found by the models that measured a saturated link, where a neighbor's read took 10 to 14 s. **Open;** no fix was attempted.

A `CongestionWindow` has no bound until a completion shows congestion, and loses it 20 s after the last one. So everything
that the credit windows allow enters the link's queue at once.

On simulated time, three imports with 16 MiB outstanding each start beside a reader whose budget is 5 ms:

| Link, MB/s | Reader's p99 at the start | A second later |
|---|---|---|
| 1,250 | 7.3 ms | 1.1 ms |
| 500 | 20 ms | 3.2 ms |
| 125 | 172 ms | 15 ms |
| 10 | 3.7 s | |

`SaturatedLinkTest.ReadsKeepTheirBudgetWhenImportsStart` uses 500 MB/s, and is an expected failure. Its control measures the
next half second.
