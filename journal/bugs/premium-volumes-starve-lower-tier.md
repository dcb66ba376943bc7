# A tighter tier starved the others on a client core

Scripts: `premium_volumes_starve_lower_tier`, `tier_update_overbooks_agent_core`. Found by a model that tested isolation.

**Symptom.** Premium volumes reserved more than one client core serves, and a performance volume on that core completed nothing while their load lasted.
An agent refuses such an attach, but `keel volume update --tier premium` booked 260,000 IOPS on a core of 30,000.

**Cause.** A volume that the core keeps below its reservation conforms indefinitely, and conforming requests go strictly by tier. The only way out was an
overdue base share, and a client's flows have none. The agent followed an update without a check.

**Fix.**

- On a client core, reservations that are overdue for 20 ms suspend the order of tiers, as base shares do on a shard.
- Due flows then take turns. A client's flow holds one slice at a time, so it looked idle at every enqueue and got the position of an idle flow. That would
  divide an overbooked core in proportion to the reservations, and leave a small neighbor short. It now keeps the time of its last turn.
- The engine asks for a starved flow before a conforming one, so a volume without a reservation gets one dispatch in 33.
- An agent books as much of a raised reservation as its core has room for, logs a warning, and tries the rest once a second. Only the booked part conforms.
  A restart now also avoids full cores.

**Not built.** Base shares for client flows: `dispatch_starved` does not count them, so a volume without a reservation would still stop. Refusing the update:
the controller does not know the agent's cores.

**Cost.** One conforming slice in 33 may wait for one bulk slice, about 30 µs. A raised reservation that does not fit is not guaranteed, and only the agent's log says so.

**Tests.** `ClientCoreTest.LowerTierGetsItsReservationWhileATighterOneOverbooksTheCore` and `VolumeWithoutReservationProgressesOnAnOverbookedCore` (both had 0
completions), `ReservationAboveTheLimitOfTheCoreCompetesByWeight`, `CoreAdmissionTest.UpdateBooksOnlyWhatFitsTheCore`, and
`test_raised_reservation_is_booked_only_as_far_as_the_core_has_room`.
