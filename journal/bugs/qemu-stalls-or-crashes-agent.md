# One QEMU could stall or crash the agent

It had no script. The model that wrote the vhost-user-blk export had admitted it in the manual.

## How it showed

Two unit tests show it. A front end that made its call eventfd blocking and full stopped the core for ever. An access to a
page that the kernel could not supply ended the process with SIGBUS, as a freed huge page would.

## Cause

`O_NONBLOCK` belongs to the open file, which both processes share. A seal against shrinking does not prevent holes, and
hugetlbfs cannot fill one if its pool is empty.

## Fix

- Interrupts use the completion of an asynchronous poll, for which the kernel signals the eventfd without waiting. A `poll`
  before the write would be a race. Descriptors of other types are refused. If `io_setup` fails, the agent writes as before.
- `FaultGuard` replaces the faulting page with private memory. From then on the session submits and publishes nothing, and
  ends. QEMU reconnects, and the requests are repeated. Replacing the whole mapping was rejected, because other writes in
  flight would then store zeros.

The test maps an empty file over a page, because the test machine has no huge pages.

## Cost

An interrupt is an `io_submit` instead of a `write`; `bench/vhost` includes it.

## Descriptors whose close blocks

A model that read every message's path found one delay without a limit. The last close of a TCP socket with `SO_LINGER` and unsent data waits for as long as
its owner has chosen. A test front end stopped the core for the whole 30 s in four ways: such a socket in any message, as a ninth descriptor, which the kernel closed
inside `recvmsg`, unread in the connection, and unread in the back-end channel. A session also kept up to 8 descriptors for each setting of each queue, 12,288 in all.

- A message's descriptors must have the number and kind of its type. Closing those does not block while the `SetupLog` has a duplicate.
- `DescriptorCloser` closes all that an ended or refused connection has sent, on a thread for that connection. A shared thread would let one QEMU keep every other guest's
  memory. An export with 8 such threads accepts no connection.
- NBD listeners turn off `SO_PASSRIGHTS`.

Refusing a second back-end channel was tried and dropped, because QEMU sends one when a device is added again on the same socket. The former one must only be empty.
The cost is a short thread for each vhost-user connection.

## What remains

| Delay | Why it stays |
|---|---|
| Page faults. QEMU can punch holes into the memory that the core is copying | The core copies straight from and to the guest. Only a second copy on another thread would avoid that |
| A descriptor on an NBD socket before Linux 6.16 | Every receive would need `recvmsg` and a list for descriptors |
| A descriptor in the backlog, or in a session with requests, at a detach | It needs an operator's command, and delays that core once |

By reading, repeated memory tables can also fill the agent's address space faster than the `Unmapper` frees it, so that other guests cannot connect.

## Tests

`IsolationTest`, `BlockingCloseTest` and `test_client_cannot_send_a_descriptor`, which is an expected failure before Linux 6.16. `PageFaultTest` is the expected
failure for page faults.
