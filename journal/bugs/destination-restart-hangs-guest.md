# A restart disconnected a stopped guest

Script: `destination_restart_hangs_guest`. Found by a model that tested live migration with QEMU.

**How it showed.** The agent restarted under systemd while a migration's destination waited, or a guest was paused. If the
guest started before QEMU had reconnected, QEMU 7.2 logged "vhost start failed" and never started the device.

**Cause.** A session was saved only if one of its queues was running.

**Fix.** Stopped sessions are saved too. The saved setup already described stopped queues. Without systemd, the connection
still ends, and QEMU's fault remains.

**Test.** `SessionStoreTest.StoppedDeviceStaysConnected`.
