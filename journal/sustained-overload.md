# Ten times the peak

The queues were already bounded: from the first run of `bench/overload --case overload`, memory was
flat, nothing failed over and no neighbor was refused. Two targets were missed. All figures are from
an 8-vCPU EPYC guest at 70% reads, with the versions alternating.

## `busy` within 100 µs

`submit` refuses in nanoseconds, so timing the call would prove nothing. The benchmark times a
refusal from the arrival's intended time, which includes the poll that the thread was in.

| | p99, µs | Goodput ÷ peak |
|---|---|---|
| The generator checks completed reads first | 121, 91, 123 | 1.04, 1.03, 1.03 |
| It submits first | 88, 235, 230; later 144, 103, 119 | 1.02 to 1.06 |
| And the engine works in short steps for 500 ms after a refusal | 68, 61, 82 | 1.03, 1.03, 1.03 |

Blaming the generator was the wrong guess. One poll could receive and decrypt 128 KiB from every
shard. The short steps are those that already protect priority requests.

With the full `nvme` profile, two client cores are the bottleneck, and refusing three million
requests a second on each takes time from the accepted ones: goodput was 0.61 to 0.89. Drawing the
Poisson intervals was the largest item, so overload arrivals are now evenly spaced. On few CPUs, the
case also uses smaller devices, so that it overloads the shards.

## Goodput on NBD

Goodput fell to half, and the top of the profile was two loops in libnbd, which walks its unanswered
commands for each reply. The agent accepted 2,048 small commands from a connection, far more than
the volume's credit windows can use.

| Commands for each connection | Goodput ÷ peak, with one client core as the bottleneck |
|---|---|
| 2,048 | 0.54, 0.49, 0.47 |
| 512 | 0.92, 0.79, 0.79 |

A lower bound would cut into depth 256. Where the agent is the bottleneck, nothing is lost:
see [the results](results-0.1.0.md#overload-and-recovery). On 32 CPUs, goodput was 0.40 and 0.43 with
2,048 commands, and is 0.76 and 0.81 with 512.

The rest appears to be the generator too. On 20 CPUs with 5 agent cores, single runs at 70% and 30% reads:

| Generator cores | Peak IOPS | Goodput ÷ peak |
|---|---|---|
| 5 | 470,000; 496,000 | 0.78; 0.69 |
| 8 | 619,000; 490,000 | 0.87; 0.96 |

Overloaded, each generator core completes 54,000 to 65,000 requests a second in all six runs. Four nodes
therefore need 12, which the case now has.
