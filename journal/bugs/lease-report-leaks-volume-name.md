# An error told a host the name of a volume that was not assigned to it

Script: lease_report_leaks_volume_name. Found by a model that tested access control.

A report or a detach with another volume's identifier, its lease epoch and a wrong number of stripes got an error with
that volume's name and stripe count. `find_held_volume` validated the report before its callers checked the assignment.

It now ignores such a report unless the volume is visible to the host. The long poll had the same gap: it listed volume
identifiers for any holder's name, and now lists only assigned volumes. The fix costs nothing.

A detach that names an unassigned volume and its current epoch still gets 403, and not 200. Its sender already knows the
identifier, and must not believe that it has detached.

The tests are `LeasesTest.ReportWithAWrongStripeCountRevealsNoNameToAnotherHost` and
`SnapshotTest.OnlyAnAssignedHostLearnsOfTheRequest`.
