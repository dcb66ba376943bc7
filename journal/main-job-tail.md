# Where the main job's slowest 1% spend their time

**Problem.** With [one transport](one-transport.md), the main job's worst p99 was 1,352 µs on kernel UDP and 1,384 on AF_XDP. The budget is
1,000, and the targets are 750 and 500. The worst volumes are the six premium databases, which burst together every 5 ms on two client cores.

**Method.** [A trace](experiments/main-job-trace.patch) stamps each premium request at eight points, and switches variants in all processes every
200 ms. All runs are of `bench/main-job` with 308 volumes on 32-vCPU EPYC guests. The two series ran on different hosts, which stole
0.01% and 0.05 to 0.2% of the time, so compare only within a series.

## The table
Mean µs of the requests around the median, and of those from the 98.5th to the 99.7th percentile, at 30% reads. The limit is about 130 µs
for one request: 80 in the device, and a round trip of bare packets. A burst is bound by its client core, which needs about 20 µs for each request.

| | Generator | Waits to be issued | For an overlapping request, or credit | To the shard, with its socket | Shard's scheduler | Device and completion | Back, with the client's socket | Sum |
|---|---|---|---|---|---|---|---|---|
| Before, alone: median | 50 | 76 | 1 | 88 | 0 | 87 | 77 | 379 |
| Slowest | 85 | **409** | 35 | 75 | 2 | 73 | 172 | 851 |
| Before, with aggressors: median | 57 | 75 | 1 | 145 | 6 | 184 | 119 | 587 |
| Slowest | 72 | **304** | 57 | **316** | 19 | 240 | 152 | 1,160 |
| Before, AF_XDP with aggressors: slowest | 140 | **726** | 50 | 347 | 1 | 171 | 161 | 1,596 |
| Second series, before: slowest | 88 | 347 | 63 | 421 | 23 | 305 | 151 | 1,398 |
| Second series, now: slowest | 111 | 230 | 81 | 290 | 25 | 190 | 164 | 1,091 |

**Why they were last.** They are the last requests of the largest bursts. Their client core is computing all the time: the generator, the wait to be
issued and most of the way back are its work for the earlier requests. Its profile is flat, with 40% in the kernel and 20% in the ciphers. Aggressors
add about 240 µs in the shard's socket, and 170 in its device and between its polls.

**A wrong guess:** the 1 MiB requests. They are near only 1 to 8% of the slowest, and the p99 without them is the same. Delaying them behind small requests,
keeping only two chunks in flight, or lowering their priority changed nothing.

## What each change gains
The p99 in µs of the worse operation beside aggressors, with the blocks of all volumes in thousands a second for each storage core.

| Second series | 30% reads | Blocks | 70% reads | Blocks |
|---|---|---|---|---|
| Before | 1,399 | 119 | 1,158 | 154 |
| The tightest tier issues twice as much in a step, and so sends less often | 1,302 | 121 | 981 | 159 |
| And a delay target of 100 µs, instead of the next row | 1,279 | 123 | 1,118 | 156 |
| And a second socket for the packets of connections with bulk messages in flight | 1,140 | 118 | 977 | 149 |
| **And 64 KiB in each of its batches, instead of 128 (chosen)** | 1,072 | 115 | 987 | 151 |
| Instead steps of four times as much | 1,186 | 119 | 1,087 | 146 |
| Those, and batches of 32 KiB | 1,055 | 114 | 941 | 152 |
| Those, and a device queue of 70% | 1,101 | 110 | 994 | 137 |

Each cell has about 4 s, and varies by about 50 µs. The other tiers' p99 fell from 759 to 527 µs and from 528 to 401. The aggressors lose 2 to 3%. In the first series, steps of four
gained 100 to 150 µs and added 80 to the median alone. They also let a program that polls rarely issue faster than it receives, which `BusyTest` found.

**The second socket** shares the port through `SO_REUSEPORT`, and four classic BPF instructions choose it by one bit. Packets have one number space, so
a packet must not overtake another of its connection: the client keeps the bit until the shard has received every packet with it. A core that mixes tiers on one
connection thus gains less. AF_XDP has one ring, and [got the same order later](lone-request-targets.md#the-main-job-on-af_xdp).

## What stands in the way
- **750 µs on UDP.** Without aggressors the p99 is already 720 to 900 µs, nearly all of it one client core's time for 30 to 45 requests. Only a cheaper
  client helps, or a core for each bursting volume, which gave 684 to 717 µs.
- **500 µs on AF_XDP.** Over a veth, the sender's CPU also segments each burst and runs the shard's XDP program, so the wait to be issued nearly doubles. With steps of four
  it was 1,570 µs, against 1,568 without, because the queue moved to the shard. That needs a real NIC to measure, and a client that bypasses the kernel.
