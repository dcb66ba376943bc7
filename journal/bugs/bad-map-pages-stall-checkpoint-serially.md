# Scattered bad map pages stalled a checkpoint for 30 s each

Script: `bad_map_pages_stall_checkpoint_serially`. Found by a model that tested failing disks. The fix of
[discarded pages](bad-sector-discards-other-pages.md) caused it, and 37dcc9b does not have it.

**Symptom.** 16 of a volume's 2,048 leaves became bad sectors. Holders left the shard, and the volume was degraded for 231 of 240 s. The crash of another node then stopped its writes.

**Cause.** While it waited for one page, the checkpoint retried the next 96 dirty leaves, readable or not, and only within one bucket. Scattered bad pages never shared that window.

**Fix.** After 1 s of waiting, the checkpoint reads all its remaining dirty leaves once, in all buckets, until 96 have failed. It then retries only those.

| Rejected without a trial | Reason |
|---|---|
| No bound on the retried pages | A partial read outage of just over 30 s would discard every dirty page that is not cached |
| One wait for each checkpoint, as in 37dcc9b | It discards pages whose errors are temporary |

**Cost.** After a read error of over 1 s, a checkpoint may read its leaves twice. Each further 96 leaves take another 30 s, and so may a bad interior page, because all dirty leaves below it count.

**Test.** `ScatteredBadSectorsTest`: its checkpoints took 210 and 270 s, and now take under 40 s.
