# The benchmark reported cap misses that did not happen

Script: `bench_reports_false_cap_miss`. Found by a model that compared `keel bench` with a program of its own.

**How it showed.** Volumes with mixed request sizes were reported at up to 1.23 times their bandwidth cap, and were at 1.02.

**Cause.** The report multiplied a window's request count by the mix's expected mean size. So did the reservation's ratio and the MiB/s column.

**Fix.** The generator has a window each for requests, bytes and blocks. Trims and block status count no bytes, as in the cap.

**Cost.** Part files have new fields, so those of an earlier version are refused with that reason.

**Tests.** `ReportTest.RatiosUseTheCompletedSizesAndNotTheMeanOfTheMix` and `GeneratorTest.WindowsCountTheBytesOfEachRequest`.

`test_no_window_exceeds_the_cap_through_nbd` restores a check that was dropped because replies bunch in a slow generator's socket. In a closed
loop, the depth bounds that error.
