# The test guest's cluster timed out on a loaded host

Found by CI, in `tests/cluster/installation/test_guest.py`.

**Symptom.** In the guest, `keel volume create` failed with "no controller is available". Heartbeats and etcd calls timed out for minutes.

**Cause.** The guest's clock was real time, but its speed was QEMU's share of a host CPU: roughly 125 million instructions per second with a
whole one. At that speed, the periodic requests of three nodes and a controller kept etcd busy for half of the time, against 5% with Keel's
daemons stopped. Those took another 15%. With half a CPU, the periodic work alone exceeded the guest's capacity. No daemon spun.
QEMU could get even less in CI: with `sched_autogroup`, it shared one session's weight with all compilers, while each daemon of `keel dev` has its own.

**Fix.** With `-icount shift=1`, the guest's clock counts instructions, and follows real time only while the guest is idle. The daemons see
500 million instructions per second at any load. The guest has one vCPU, because four shared one thread anyway. It also has AES-NI and SSE 4.2:
the CPU calibrations of three nodes took 30 s of its time without them, and take 3 s. The tests start QEMU in a new session.
A creation waits for a healthy cluster, and is no longer retried.

The duration of `test_guest.py`, on a host with a load average above 100. QEMU was pinned to one CPU, which other processes also used at times.

| Setup | Without a busy loop on that CPU | With one |
|---|---|---|
| Before | 909 s | 4 of 8 tests failed with the symptom, in 1,125 s |
| `-smp 1` alone | Stopped early | Heartbeats timed out at the start; stopped there |
| `-smp 1 -icount shift=1` | 745 s | Stopped early |
| The same with the CPU flags | 414 s, 456 s and 506 s | 854 s and 957 s; 1,137 s with two loops |

**Failed attempts.** An earlier retry of the creation covered one error message of several. With `+aes` alone, the nodes restarted without
end. SSE 4.2 without AES-NI left the calibrations at 18 s.

**Other guests.** They run no cluster and keep real time. With the busy loop, the database guest's test passed in 209 s.

**Cost.** The guest's daemons run on one CPU only. The root disk's latency is still real time to an idle guest.
