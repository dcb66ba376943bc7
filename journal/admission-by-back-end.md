# What a core sells on each network

**Problem.** Every core had a capacity of 60,000, and so sold 18,675 IOPS, whatever its network. A core on AF_XDP serves up to twice as many
lone requests as one on kernel UDP.

## The load to allow for

With two copies, a reserved IOPS books 3.21 of capacity. The worst load is that of four nodes of which one is down: every request is
two exchanges, and the three other cores get 2.67 exchanges for each IOPS that a core has sold. At 30% reads, 85% of them carry a block. Larger clusters
have less. `bench/fan-in --case limit --node-down --read-percent 30` offers that load from 300 clients.

## Measurements

A quiet 32-vCPU Zen 3 guest, one run for each network, before [the staged receive](staged-receive.md). Rates are those that each of the four cores would have sold.

| kIOPS a core | Worst p99 ÷ budget | Busiest core's utilization | µs for a request | Saturation | Sold |
|---|---|---|---|---|---|
| Kernel UDP: 20, 23, 26, 29, 32 | 0.19, 0.24, 0.83, **4.3**, **4.9** | 0.77 to 0.99 | 28.4 to 22.9 | 32.7 | 24.9 |
| AF_XDP: 24, 28, 32, 36, 40 | 0.17, 0.27, 0.28, **3.1**, **49** | 0.90 to 1.00 | 23.0 to 17.8 | 42.1 | 31.1 |
| With NIC cores: 36, 44, 52, 60, 68 | 0.14, 0.18, 0.27, 0.44, **1,955** | 0.69 to 0.98 | 11.9 to 10.7 | 70.1 | 52.3 |

Saturation is 3/4 of a core ÷ the lowest time for a request, and a core sells 3/4 of that. Utilization is a poor guide: it is 0.9 well before the limit,
because batches grow and each request gets cheaper. In all three, the budget held up to 0.76 to 0.86 of saturation.

**The targets of 30,000 and 60,000 are missed.** On kernel UDP, 30,000 is 0.92 of saturation, and needs a request of 18.7 µs, of which the kernel takes 13.5.
With NIC cores, 60,000 kept the budget in that run, but the next step collapsed. A cluster that is sold to the edge has nothing for a slower core.

The margin is not enough for a host that withholds CPU time. On a guest whose host took 1 to 6% of it, with everything else at least a fifth slower,
24,000 on UDP had 5.2 budgets, 30,000 on AF_XDP had 202, and 44,000 with NIC cores had 1,602. The former capacity
[failed on such guests too](bugs/fully-booked-cluster-misses-budget.md).

## Options

| Option | Result |
|---|---|
| **A constant for each back end and MTU** | Chosen. It is the same on equal machines, and known before the first volume |
| Measure lone requests at the start | One core's calibration has warm caches and no second host, and [gave 6 µs where cores took 14](capacity-calibration.md#later-changes) |
| Follow the observed utilization | It is known only after the volumes are sold, and overstates the cost at low load by half |
| Count a zero-copy driver as having a NIC core | No such driver was available. It counts as copy mode, and `capacity_iops` overrides that |

## A small MTU

At an MTU of 1,500, a request has 7.4 packets at the shards instead of 4. Those runs were on the guest with stolen time. Saturated cores took 29 to 32 µs
on UDP, against 23 to 25, so the bound there stays at 60,000, which is 0.75 of the other. AF_XDP has no GSO, and was no better than UDP, so it keeps 60,000 too.
With NIC cores, 28,000 had 0.33 budgets and 34,000 had 72, although the shards were 77% busy: the sending CPU and the clients pay for each frame.

## The check

`bench/fan-in --case booked` with these capacities, once each. The cells are the worst p99 ÷ budget.

| | Steal time, s | 70% reads | 30% | Kill | Node down |
|---|---|---|---|---|---|
| Kernel UDP | 0.1 | 0.14 | 0.13 | **7.3** | 0.20 |
| AF_XDP | 0.1 | 0.15 | 0.16 | 0.49 | 0.20 |
| With NIC cores | 179 | **28** | **1,317** | **3,406** | **2,902** |

The miss around the kill on UDP [did not recur in three further runs](bugs/backlog-slows-failover.md#a-fully-booked-cluster).
The last row says only that the host was overloaded.
