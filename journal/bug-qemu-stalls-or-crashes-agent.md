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

An interrupt is an `io_submit` instead of a `write`; `bench/vhost` includes it. A compromised QEMU can still delay a core, for
example with a descriptor whose `close` blocks.

## Tests

`IsolationTest`.
