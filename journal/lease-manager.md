# Keeping controller calls off the polling threads

An engine runs on a polling thread and must tell the controller about its leases. A controller call
blocks, for up to 10 s during an outage.

**Reports.** One thread for each process sends them. The engine's thread appends to a queue, only
when a report changes, and answers come back through `Reactor::post`. An asynchronous HTTP client on
the reactor would need no thread, but would put TLS and JSON on a polling core.

**Lifetimes.** An answer can arrive after its volume, or the whole reactor, is destroyed. Waiting in
the destructor for the call in progress would block a polling thread. Instead, other threads hold
only a mailbox, which the destructor closes in constant time.

**Releases** have four threads of their own. On the reporting thread, hundreds of them would delay
every other volume's reports. Releases that were queued behind a timeout share its error, or
detaching 300 volumes during an outage would take 75 timeouts in sequence.

**Attach** blocks its caller but keeps polling the context, because a takeover needs the engine to
run, and so do the context's other volumes. A batch uses eight threads, since each attach waits for
etcd. With 300 volumes of 4 stripes on a development cluster, on a heavily loaded machine:

| | One at a time (one run) | Batch (three runs) |
|---|---|---|
| Attach | 5.2 s | 1.2 to 1.3 s |
| Detach | 4.4 s | 1.3 to 1.5 s |
