# Weighted shares err by more than 10%

Measured by the models that wrote `bench/rates --cases weights`, at 15 to 28%. **Open;** no fix was attempted beyond
[the earlier tuning](busy-by-time.md#volumes-of-different-weights).

On simulated time, volumes of weights 1, 2, 4 and 16 saturate three shards at 70% reads. Weights act only while a volume
waits at the shard, and `busy` keeps the backlogs short.

| The devices are slower than `nvme` by | Largest error with 512 requests outstanding | If `busy` refuses the excess |
|---|---|---|
| 20 | 3% | 14% |
| 40 | 1% | 8% |
| 80 | 3% | About 100% |

The first rows are too close to the target for a test, because the order of hash tables varies between runs and changes the
result. So `WeightedShareTest.VolumesThatGetBusyShareByWeight`, an expected failure, uses the last. There a read takes 6.4 ms
of the 10 ms that `busy` allows, which exaggerates the effect. It shows that `busy` distorts the shares, and not the
benchmark's figure.
