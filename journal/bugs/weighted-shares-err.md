# Weighted shares err by more than 10%

Measured by the models that wrote `bench/rates --cases weights`, at 15 to 28%. **Open** on fast devices; one cause is fixed.

On simulated time, volumes of weights 1, 2, 4 and 16 saturate three shards at 70% reads. With 512 requests outstanding each, the
largest error is 1 to 3%. It appears only if `busy` refuses the excess, which keeps the backlogs short.

**The fixed cause.** The holder's limit of 10 ms included the time in the media. On devices 80 times slower than `nvme`, a read takes
6.4 ms, so no volume kept a queue at the shards, and weights did not act: an error of about 100%. Up to 5 ms in the media now come on top of the limit.
Excluding all of that time gave the same shares, but a longest wait of 51 ms in a tenth of the runs of `SlowShardWaitTest`.

**What remains.** A short backlog collects at one shard. The volume is idle at the others, which forget what they owe it but still charge
its remote service. Light volumes lose most by that. The largest error, in one to three runs, by how much slower than `nvme` the devices are:

| Attempt | 4 | 8 to 10 | 20 | 80 | Why it was not kept |
|---|---|---|---|---|---|
| The present code | | 20% | 15% | 14 to 16% | |
| The credit's cap at weight 16 instead of 4 | 14% | 11% | 5% | 15% | It postpones a backlogged flow for 10 ms, and a light volume of `ReservationTest` got 1.5 times its bound |
| Also twice the credit | 11% | 9% | | 14 to 31% | The same |
| A credit that grows with the cost of a request | | 11% | | 10 to 27% | No gain |
| A floor for the backlog: 10 ms of the recent rate | | 20% | | 7 to 15% | No gain, which refuted the guess that light volumes run dry |
| No remote service in the weight tags | | 12% | | 8% | Weights would act for each shard and not for each volume |
| Credit that an idle flow forfeits pays for its remote service, up to 64 requests | 13% | 10% | 5 to 9% | 3 to 14% | Still above the target |
| That for 128 requests, with the floor | 13% | 7 to 10% | | 4 to 8% | The same, and `ReservationTest` fails as above |

Since holders have [a startup window](imports-fill-link-at-start.md), one second of the deep queues errs by 4 to 13%, with or without the scheduler's
turns for starved flows. The lightest volume's queue is longer than that second. The test now measures 5 s, in which the error is at most 4%.

Reservations, caps and budgets do not depend on the shares.

**Tests.** `WeightedShareTest.TimeInTheMediaDoesNotShortenTheBacklogs`. `VolumesThatGetBusyShareByWeight` is an expected failure.
