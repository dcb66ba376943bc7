# A restart unbooked raised reservations

Script: `agent_restart_unbooks_reservations`. Found by a model that tested the agent's admission.

**How it showed.** Four volumes on four cores were raised to 2,000 IOPS while attached. After a restart, two shared a core, and one of
them had 44 IOPS booked.

**Cause.** The record had the reservation of the attach, from which the restart selected the core. The real one then counted as a new raise.

**Fix.** The record has the booked part of the current reservation, and the core. A restart keeps each volume on its core. Placing the
largest first is not enough: 150, 150, 100, 100 and 100 fit two cores of 300 in only one way. That order is used after a change of
the core count, and for the records of earlier releases.

**The same kind.** A forced attach on a standby booked the reservation beside the standby's own booking, so a full core refused it. The
replaced booking now counts as free.

**Cost.** A restart with the same core count no longer evens out the cores. A changed booking is one write of the record.

**Tests.** `test_raised_reservations_stay_booked_after_a_restart`, `test_forced_attach_of_a_standby_reuses_its_booking` and
`CoreAdmissionTest.ReplacedBookingCountsAsFree`.
