# A drain overbooked the stores of witnesses

Script: `drain_overbooks_witness`, found by a model that tested the operator's procedures.

**Symptom.** A drain of a nearly full cluster left a store booked to 1.12 times its limit, for good. When one node failed later, writes waited for a
full witness.

**Cause.** A store books the most that it must take over if one failure domain fails. A replica that moves to another domain therefore changes the
bookings of its stripe's other members, and only the destination was checked.

**Fix.** A drain, a rebuild and the rebalancer choose only a domain that the other two stores admit. While a candidate is filled, they book both the old
and the new domain. Booking only the old one lets concurrent candidates overbook a store together. Booking only the new one would sell a witness's space
during the very outage that needs it. An urgent rebuild may still overbook, so the rebalancer now also moves witnesses off a store that lacks space.

A resize is not restricted in this way: it moves witnesses itself, and checks all stores at the end.

**Cost.** A drain of a nearly full cluster waits for capacity in more cases.

**Test.** `RepairTest.DrainOfANearlyFullClusterOverbooksNoStore`.
