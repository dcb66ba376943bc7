# Several slow bad sectors below clones saturated the device

Found by a model that tested [the repair of all relatives](known-damage-is-forgotten.md) on the real programs.

**Symptom.** 16 adjacent sectors of one replica took 1 s each to fail, and a volume shared them with 20 clones. The device did nothing but fail reads for minutes, and all 21 volumes stayed degraded.

**Cause.** A slow sector was read once in 7.5 s. But one repair's check of 16 such sectors takes 16 s, so the interval had always ended when the next layer, source or clone was checked.
The simulated test has one sector.

**Fix.** Once the error is final, the interval is 2 minutes. All relatives are repaired within it.

One run each, on a loop device that serves one request at a time:

| The sectors are found by | Before | After |
|---|---|---|
| Reads, while the other replica is down | After 223 s and 217 failed reads, 304 of 352 copies were repaired, and no volume was clean | All clean after 83 s and 76 failed reads |
| The scrubber, with an interval of 20 s | No volume was clean after 305 s and 294 failed reads | All clean after 96 s and 84 failed reads |

A device-wide interval was not built: one permanently bad sector could use every read, so that another's recovery would never be noticed.

**Cost.** A slow sector that recovers after it has failed for 30 s is noticed up to 2 minutes later. If it has the only copy, reads fail meanwhile.

**What remains.** Each sector takes five slow reads to become final, and the device is saturated during those. So it is again if reading all bad sectors once takes over 2 minutes.

**Test.** `SlowBadSectorTest`.
