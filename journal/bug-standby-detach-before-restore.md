# A volume never counts as clean after a standby's detach and a restore

Found by the simulator, in seeds 8216268 and 8352469 at commit a7d3d78b. Commit 2e889425 fails them too. It is open, and has no test.

**Symptom.** A standby starts its detach and is granted a lease in the same instant. The other host loses power, and the control plane
is restored. A repair reports every stripe as clean and detaches, but the check for a clean volume with empty witnesses never passes.

**Known.** The trace shows no change of the standby's state after the start of its detach. Whether the product or the simulator's check
is wrong has not been established, and no fix was tried.
