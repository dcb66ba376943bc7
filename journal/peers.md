# Vitastor and Ceph, with 4 and 250 clients

The last comparison was of release 0.1.0, which had another scheduler and no UDP. It used four deep
queues, which let every system batch. Hundreds of clients had never been compared.

All runs are of d0944a3, on 12 CPUs of a 32-vCPU AMD EPYC guest whose other CPUs were busy: four storage
cores, two copies, 4 KiB requests to written blocks, and tmpfs without a device profile. Vitastor 3.2.3
has [the settings chosen earlier](roofline.md#tuning-vitastor), without checksums or encryption. A
[peer program](../docs/reference/bench.md#comparing-with-other-systems) outside this repository starts it.

Three differences favor Keel. It maps tmpfs, whereas Vitastor's io_uring requests go to worker threads.
Its nodes and clients poll, whereas the peers block. `keel bench` drives it, whereas fio drives the peers.

## Four clients at depth 128, and one at depth 1

```sh
bench/roofline --seconds 2 --case limits --case peak --case latency --peer ./vitastor --peer ceph
```

Each cell lists runs 1, 2 and 3.

| kIOPS per storage core | Reads | 70% reads | Writes |
|---|---|---|---|
| Keel | 401, 351, 401 | 342, 267, 319 | 183, 108, 189 |
| Vitastor | 67.7, 59.7, 52.9 | 57.8, 40.1, 49.3 | 30.4, 22.2, 27.8 |
| Ceph RBD 16.2 | 24.8, 19.0, 15.2 | 4.6, 4.4, 5.5 | 3.0, 2.2, 1.9 |
| Keel ÷ roofline | 0.68, 0.36, 0.54 | 0.66, 0.30, 0.46 | 0.45, 0.15, 0.31 |
| Keel ÷ Vitastor; the target is 5 | 5.9, 5.9, 7.6 | 5.9, 6.7, 6.5 | 6.0, **4.9**, 6.8 |
| The same, counting client cores; the target is 3 | 5.7, 5.6, 7.1 | 5.3, 5.3, 5.8 | 4.6, 3.4, 5.0 |
| Keel ÷ Ceph | 16, 19, 26 | 74, 61, 58 | 61, 50, 99 |

A fourth run, of `--case peak` alone, preceded these. Keel had 399, 295 and 106, and Vitastor 44, 35 and
41: ratios of 9.0, 8.4 and **2.6**, or 8.6, 7.0 and **2.2** counting client cores. Keel's writes were thus
near 107 in two runs and near 186 in two; release 0.1.0 had 153 to 181. The slow runs were not profiled.

| p50 at depth 1, µs | Read | Write |
|---|---|---|
| Keel | 22.1, 19.1, 20.9 | 26.8, 22.4, 26.8 |
| ÷ a bare TCP round trip; the target is 2 | **2.25**, 1.48, **2.04** | **2.72**, 1.80, **2.65** |
| Vitastor | 159, 127, 93 | 224, 222, 212 |
| Ceph | 224, 253, 255 | 758, 840, 1,028 |

The cases `volume` and `scaling` were not repeated. Both [missed targets on 0.1.0](results-0.1.0.md).

## 250 clients

Each client has its own connections and a volume of 8 MiB, and runs a closed loop of uniform requests
with 70% reads. The clients share seven cores. The systems ran alternately, on new clusters.

Keel's cluster is that of `bench/roofline --case peak`: `keel dev up --nodes 4 --media ram
--device-profile none --cpus LIST`, with the agent stopped. `keel bench` ran this, with `depth` 1 and 8:

```toml
[[group]]
name = "tenant"
role = "aggressor"
tier = "performance"
count = 250
stripes = 4
working_set = "8MiB"
reservation_iops = 500
own_client = true
depth = 1
workers = "0-6"

[[phase]]
name = "peak"
warm_up = "4s"
duration = "6s"
```

Vitastor had a fio job for each volume, pinned to the client cores in turn, after a sequential prefill:

```sh
fio --thread --group_reporting --direct=1 --size=8M --rw=randrw --rwmixread=70 --norandommap \
    --randrepeat=0 --bs=4k --iodepth=1 --time_based --ramp_time=4 --runtime=6 --lat_percentiles=1 \
    --unified_rw_reporting=1 \
    --name=job-0 --cpus_allowed=CPU --ioengine=libfio_vitastor.so --conf=FILE --pool=1 --inode=1 ...
```

| | Depth 1 | Depth 8 |
|---|---|---|
| Keel, kIOPS per storage core | 57.5, 57.9, 61.9 | 103.0, 90.3, 116.3 |
| Vitastor | 14.7, 19.3, 22.9 | 15.4, 23.8, 20.3 |
| Keel ÷ Vitastor | 3.9, 3.0, 2.7 | 6.7, 3.8, 5.7 |
| Keel, p50 in ms | 0.91, 0.98, 0.94 | 2.8, 2.4, 3.5 |
| Vitastor | 1.04, 0.93, 1.01 | 2.6, 2.7, 4.4 |
| Keel, p99 in ms | 4.4, 4.1, 3.3 | 21, 24, 16 |
| Vitastor | 19.3, 14.7, 12.9 | 617, 234, 312 |
| Utilization of Vitastor's storage cores, % | 90, 94, 96 | 92, 96, 94 |
| Of its client cores | 46, 39, 57 | 46, 58, 52 |
| Vitastor, thousand requests per second of storage CPU time | 16.3, 20.6, 23.8 | 16.7, 24.8, 21.6 |
| Keel ÷ that, with Keel's polling cores counted as fully used | 3.5, 2.8, 2.6 | 6.2, 3.6, 5.4 |

Keel returned no wrong block and failed no request. Steal time was under 1% in Vitastor's runs, and was
not recorded in Keel's.

**Which side is the limit.** Vitastor's storage cores are. Keel polls on both sides, so utilization does
not show its limit. One run with five client cores instead of seven gave Keel 47.6 and 68.8, below all
its other runs, and Vitastor 16.6 and 14.8. Keel's client cores therefore probably limit it at seven too.

**A wrong guess.** An 8 MiB volume has 64 objects, so 96 placement groups might load Vitastor's OSDs
unevenly, and a full journal might explain its p99. One run with 64 groups and a journal of 256 MiB gained
nothing: 14.5 and 13.4, at a p99 of 17 and 558 ms.

Keel's lead at 70% reads is about six with deep queues, and about three when each request arrives alone.
The second is closer to the main job.

## Commit 1ce63a6, on a guest of a loaded host

| Ratio to Vitastor | Runs 1, 2 and 3 |
|---|---|
| Four clients: reads | 5.4, 6.2, 5.4 |
| 70% reads | 6.1, 7.0, 5.8 |
| Writes | 5.9, **4.6**, 6.3 |
| 250 clients at depth 1, on 16 cores | 3.2, 3.2, 3.7 |

More client cores did not raise the last ratio, so my guess that they limit Keel was probably wrong.
