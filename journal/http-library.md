# One HTTP library, with limits

## Problem

cpp-httplib 0.11 gives each connection a thread while it reads, and buffers a line of any length. Eight
idle connections blocked a metrics port, 70 delayed an attach by 10 s, and 1,100 incomplete requests
stopped a controller. The controller had already replaced the library's thread pool, streams and TLS,
passed state between its hooks in `thread_local` variables, and started 512 threads.

`src/control_plane/http` now serves every port with Boost.Beast. All six tests of `test_input_limits.py` fail on 0.1.0.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Routes wait for etcd | Pools that start threads on demand: one for each periodic route, one for all other routes, and two for tokens | Asynchronous routes need no waiting threads, but the database, its batches and every route would be rewritten. With one small pool, a [storm of reports](controller-overload.md) would queue ahead of heartbeats |
| Too many connections | Close the least recently used, with separate limits for new and established connections | Refusing the newest lets idle connections keep everybody out. One common limit lets clients without a token displace nodes |
| Handshakes | Four threads of their own. The I/O thread answers an empty probe itself | A handshake [takes milliseconds](control-plane-tls.md), so a burst would stall the I/O thread |
| Client | Beast's synchronous calls on a socket that waits in `poll` with a timeout | Every caller blocks anyway. An `io_context` for each connection costs three more descriptors, and a shared one costs a thread in each application |
| Compile time | Two source files include Beast, and a third includes Asio | |

## Measurements

`bench/control-plane --case fleet --nodes 1000 --volumes 10000 --rest-seconds 0`, alternating, on 22
vCPUs of a machine with a load average of 40 or more from other work. The figures therefore show only
that no large change occurred.

| | cpp-httplib | Beast, oldest idle thread first | Beast, newest idle thread first |
|---|---|---|---|
| Creates a second | 280, 284, 299 | 312, 327, 245 | 287, 475 |
| Attaches a second | 868, 933, 732 | 1,127, 1,135, 878 | 1,012, 1,452 |
| Show, median ms | 18, 10, 16 | 23, 17, 24 | 30, 8 |
| Attach beside a flood, p99 ms | 73, 118, 69 | 60, 153, 94 | 73, 184 |
| Report storm, s | 10.0, 10.2, 6.9 | 7.3, 6.1, 7.6 | 10.1, 7.6 |
| Nodes counted as down | 0, 0, 0 | 0, 0, 0 | 0, 0 |
| Controller's peak MiB | 484, 469, 512 | **735, 709, 673** | 321, 505 |

A show was slower in most runs, and so was the worst p99 beside a flood. A request now changes threads four
times, and each change waits for a CPU on a saturated machine. That explanation has not been checked on an
idle one.

An idle controller has 22 threads instead of 527. During the benchmark, the three had 119 to 213.

**The first pool raised the memory by half.** The first suspect was Asio's TLS buffers. But a condition
variable wakes its oldest waiter, so large listings rotated through all 128 threads, and each thread's malloc
arena keeps its peak. Waking the newest idle thread removed the increase.

## A size limit does not bound memory

The 30 MB body `[0,0,...]` took a controller to 6,722 MiB, because the decoder sizes a vector of reports
by the array's length before it reads the first element. The controller now counts brackets and commas
before it parses, and the same body takes it to 49 MiB. The first limit, 500,000 objects and arrays, was
wrong: a valid inventory of 32 MiB has 525,000, which a test now checks. A body just within the limits
still takes 592 MiB. Tenants cannot send it, because their bodies have at most 8 KiB.

Beast's `header_limit` applies to the input that it has not parsed yet, so the server counts the bytes of a
head itself. toml++ limits the nesting of values but not that of dotted keys, so a scan checks those first.
