# Results after the change to one transport

Most benchmarks had last run at 37dcc9b or before, on TCP, without the confirmation of reads, and with a higher default capacity. These runs repeat them on a quiet guest with 32 Zen 3 vCPUs,
once each. [The manual](../docs/performance.md) has the summaries. The older figures are from other machines, so only large differences mean anything.

## What the repetition found

| Benchmark | On TCP | Now | |
|---|---|---|---|
| `overload --case storm`, premium neighbors | 5 to 21 ms | **410 to 620 ms** | [Open](bugs/restart-storm-widens-tail.md#a-stall-of-half-a-second-after-the-restart). The benchmark had also stopped running, because the default capacity refused 214 of its clients |
| `isolation`, worst ratio to the p99 alone through the library | 1.0 to 2.2 | 1.45 to **3.0** | The premium tier misses its budget with or without aggressors, as before |
| `vhost`, p50 in µs of a read; of a write, alternating with b1c60a04 on one machine | 26.2 to 27.0; 30.1 to 30.9 | **29.3 to 30.1; 34.1 to 34.6** | Not profiled |
| `rates`, one client core ÷ a cap of 400,000 IOPS | 0.87 at 70% reads | **0.36 and 0.50** at 30% | |
| `rates`, mean ÷ caps of 64,000 IOPS; 500 MiB/s | 0.99 | 0.78; 0.66, and then 1.00 | Nine volumes shared one worker, which TCP had sustained. Each now has its own |
| `rates`, largest error of a weighted share | 15 to 28% | 7 and 10.1% | |
| `rates --cases open-loop`, at twice the default capacity | | All served; p99 1.3 ms, and 4.6 ms with a node down | |
| `slow-link`, the victims' p99 | 2.8 ms | 1.0 ms | The aggressors get 120 to 170 MiB/s |
| `media`, `flash`; `flash-fan-in`: p99 ÷ budget | 0.87 to 0.95; 0.92 to 0.98 | 0.92; 0.995 | The imports had 142 to 147 and 103 to 116 MiB/s, and have 141 and 125 |
| `postgres`, p99 in ms: alone; beside an import; with a kill | 4.4; 4.7; 4.8 | 2.8; 3.4; 4.0 | |

Two runs failed. `bench/full-disks --profile nvme` ended with exit code 1 in its measured scenario at afabd20a. Its message was lost, and the next run passed.
`bench/overload --case rebuild` completed its load, but one of its own API calls got `insufficient_capacity`, so it printed no recovery rates. Probably the recovery
reservation that it sets does not fit the default capacity while a store is lost; `has_default_capacity=False` in `run_recovery` is the untested fix.

## Isolation

`bench/isolation --read-percents 30 --duration 3s --placements shared` at dd2f7556. Each cell has the worst p99 in µs of the premium, performance and standard tiers, and the worst ratio to the p99 alone.

| Aggressors | Library | NBD | vhost-user-blk |
|---|---|---|---|
| None, on the first cluster | 1,171; 494; 545 | 1,876; 610; 791 | 1,565; 449; 537 |
| `one-deep` | 1,614; 561; 627; 1.65 | | |
| `many-deep` | 1,597; 979; 1,139; 2.03 | 2,179; 963; 1,368; 1.69 | 2,023; 922; 1,106; 2.05 |
| `writes-1m` | 2,023; 1,286; 1,368; 2.50 | 2,146; 1,401; 1,696; 2.16 | 2,376; 1,204; 1,384; 2.56 |
| `writes-32m` | 1,909; 1,286; 1,401; 2.50 | | |
| `trims` | 1,810; 1,073; 1,171; 2.09 | 1,745; 1,057; 1,417; 1.75 | 2,310; 1,139; 1,237; 2.36 |
| `stripe-trims` | 1,630; 963; 1,090; 1.98 | | |
| `block-status` | 1,384; 717; 791; 1.45 | 2,073; 848; 1,073; 1.72 | |
| `flushes` | | 1,516; 848; 1,122; 1.42 | |
| `sub-block` | 2,212; 831; 1,044; 2.12 | 2,441; 1,155; 1,696; 2.06 | 2,245; 897; 1,270; 2.31 |
| `bursts` | 2,146; 1,499; 1,712; 3.01 | 2,474; 1,614; 2,007; 2.62 | 2,966; 1,778; 1,991; 3.65 |
| `joint-bursts` | 1,417; 987; 1,548; 2.85 | 1,417; 922; 1,565; 2.16 | 2,073; 1,020; 1,794; 2.85 |
| `first-writes` | 1,696; 1,237; 1,368; 2.32 | | |
| `connections` | | 2,703; 1,778; 2,073; 2.78 | 2,408; 1,368; 1,565; 2.87 |
| `reconnects` | | 2,179; 717; 946; 1.27 | 2,146; 586; 725; 1.33 |
| `stalled-reader` | | 2,867; 1,036; 1,499; 1.76 | 2,179; 741; 1,012; 1.73 |
| `map-scans` | 1,647; 823; 922; 1.74 | | |
| `cpu-bound`; alone, the premium tier has 979 | 1,729; 963; 1,044; 2.82 | | |

In `bursts`, the generator's own p99 of lateness, over all volumes, was 12 ms through NBD and 2.6 ms through vhost-user-blk. On TCP, the ratios were:

| Aggressors | Library | NBD | vhost-user-blk |
|---|---|---|---|
| Deep queues, large writes | 1.18 to **2.21** | 1.16 to **1.56** | 1.22 to **1.55** |
| Trims, block status, flushes, partial blocks, first writes, map scans | 1.21 to **1.69** | 1.19 to 1.46 | 1.30 to **1.63** |
| Many connections, reconnects, stalled readers; the library on separate cores | 1.03 to 1.48 | **1.74 to 2.06** | 1.38 to **1.82** |
| Bursts above the reservation | 1.31 | **2.36** | **1.52** |
| 40 standard volumes that burst together, for the tighter tiers | **2.04**; on separate cores 1.09 | **1.55** | **1.94** |
| Deep queues on nodes without a device profile | **1.52** | **1.87** | 1.37 |

## Not repeated

These figures are from the TCP transport. [Release 0.1.0's](results-0.1.0.md) include `hot-shard` and the disk and scaling cases of `bench/roofline`, whose limit is still that of bare TCP.

- `bench/feature-cost`: the main job had 1.01 times its IOPS with a scrape each second, and 1.04 times with a snapshot of every volume.
- `bench/media` with its sweep: the best fixed cap was 150 to 160 MiB/s, and 26 after the halving. At the fan-in, the imports got **0.57** to 0.96 of it; the target is 0.7.
- `bench/media --cases file`, on an idle virtio disk: aggressors raised the read p99 from 0.2 ms to 0.32 to 0.46 ms, at **0.4 to 0.7** of the disk's rate. The targets are 1.5 times and 0.75.
- `bench/media --cases slow-device`: the throughput went from 0.4 back to 0.7 to 0.9 of that before, at 0.65 to 0.86 budgets.
- `bench/vhost --case booked`: every volume got its reservation, and well-behaved ones a p99 of 0.2 to 1.5 ms.
- `bench/roofline --seconds 2 --case peak --case latency` with [peers](peers.md), on four storage cores of a guest on a loaded host. Keel reached 0.23 to 0.51 of its roofline.

| kIOPS per storage core | Keel | Vitastor 3.2.3 | Ratio within a run | Ceph 16.2 |
|---|---|---|---|---|
| 4 clients: reads | 274–302 | 44–56 | 5.4–6.2 | 15–17 |
| 70% reads | 219–245 | 33–42 | 5.8–7.0 | 2.8–4.4 |
| Writes | 124–146 | 21–27 | **4.6**–6.3 | 1.3–1.9 |
| 250 clients on 16 cores, at depth 1 and 70% reads | 40–44 | 12–14 | **3.2–3.7** | |

| Latency | Keel | Vitastor | Ceph |
|---|---|---|---|
| Single read, p50 in µs | 24–26 | 113–212 | 281–537 |
| Single write | 30–33 | 230–545 | 1,319–3,129 |
| 250 clients, p99 in ms | 7.1–8.5 | 23–30 | |
