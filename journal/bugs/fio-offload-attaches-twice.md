# The fio engine failed obscurely with offloaded submission

Suspected by a model that read the engine.

**How it showed.** With `io_submit_mode=offload`, the job failed with "it is attached to pid-4917", which was its own process, and advised `--force`.

**Cause.** Each of fio's submission workers initializes the engine again, and so attached the volume again. They cannot share one attachment, because a context belongs to one thread.

**Fix.** The engine has `FIO_NO_OFFLOAD`, so fio refuses the option by name. It has no cost.

**Test.** `test_offloaded_submission_is_refused`.
