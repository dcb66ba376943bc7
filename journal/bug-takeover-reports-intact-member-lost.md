# A takeover reports an intact member as lost (open)

Found by the simulator, in seeds 7086511 and 7163006 at commit d9c7404d. `keel_simulator --seed 7163006 --trace` shows it.

**Symptom.** A holder takes over while members fail and return, and ends before its report. Its successor reports a member of that
stripe as lost at once. In seed 7163006 that member is intact, and the other replica's disk was rolled back. The stripe stays
unavailable, and its rebuild starts again and again.

**Suspected cause**, from the trace alone. The first takeover waited for the member, and the controller let it go on without it. The
member then returned, and the takeover adopted its writes after all. Its recorded absence stayed, so `AbsentMember::has_diverged` takes
those writes for ones that the takeover left out.

**Not tried.** A member that has accepted a view of the absence's epoch, or of a later one, could count as not diverged.

There is no test yet.
