# Forked clients repeated request identifiers

Script: forked_clients_repeat_request_ids. Found by a model that tested the library.

A program used the library and then forked workers, as fio does. The second worker's attach of a detached volume failed,
because the controller took it for a repetition of the first one's. `absl::BitGen` seeds itself from a pool of the
process, which a fork copies.

The identifiers now come from OpenSSL, which reseeds after a fork. The library's only other `absl::BitGen` draws the
delay of a retry, where equal values do no harm. The cost is not measurable beside an HTTP request.

The test is `RequestIdTest.ForkedProcessesGenerateDifferentValues`.
