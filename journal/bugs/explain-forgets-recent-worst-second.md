# `keel volume explain` forgot a recent stall

Script: explain_forgets_recent_worst_second. Found by a model that tested monitoring.

A volume stalled for 6 s, and 570 s later for 3 s. After another 45 s, its worst second of the last ten minutes had a p99
of 7 ms. The controller kept one interval, and replaced it with the present one when it expired.

It now keeps each interval that is worse than all later ones. For random latencies those are about seven for each active
volume, and never more than one for each report of the ten minutes.

The test is `ActivityTest.SecondWorstIntervalSucceedsAnExpiredOne`.
