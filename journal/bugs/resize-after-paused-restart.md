# A guest that was stopped during a restart sees no resize

Script: `resize_after_paused_restart`. Found by a model that tested migration. It is not fixed.

**How it shows.** The agent restarts without systemd's descriptor store while the guest is stopped. QEMU 7.2 reconnects and the guest's I/O
continues, but its capacity stays the same after a resize.

**Cause.** By its behavior, a stopped QEMU reconnects the socket without initializing the device again, so the new session has no back-end channel.
That channel is the protocol's only way to announce a size, and only QEMU can create it. Its source confirms this: in 7.2,
`vhost_user_async_close_bh` skips the cleanup of a stopped device, and so never restores the socket's handlers. That condition is gone in 9.2. Only 7.2 was tested.

**Failed attempt.** Ending such a connection once the guest runs should make QEMU initialize again. A second restart of the agent tried that: the
guest's next read did not complete in 30 s. QEMU no longer reacts to the end of that socket, so this would turn a stale capacity into a hang.

**What changed.** The agent logs a resize that it cannot announce, and the manual says to restart or migrate such a guest.

**Test.** The expected failure `test_guest_that_was_stopped_during_a_restart_sees_a_resize`.
