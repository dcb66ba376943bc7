# An attached snapshot cannot fail over without a controller

Script: snapshot_reader_waits_for_controller. Found by a model that tested availability. **Open.**

A snapshot was taken while one replica was in maintenance, so its second copy was on the witness. The volume was detached
and the snapshot attached. The controller and the other replica were then killed, and a read waited for the whole outage
of 45 s.

A reader reads from replicas only. Only the volume's holder can sync the witness's copy to the stale replica, and for a
detached volume that is the controller (`has_waiting_reader`). A fix needs readers that read from a witness, or that may
start that sync. Neither was attempted.

In the simulator, the read still waits after 2 minutes, and returns the right data once the controller is back. The test is
`DetachedSnapshotTest.ReaderFailsOverWithoutAController`, an expected failure. The same schedule with a controller passes.
