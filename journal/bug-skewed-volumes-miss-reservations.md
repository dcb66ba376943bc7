# Several volumes that skew onto one shard miss their reservations

Measured by the models that wrote `bench/rates --cases hot-shard`. **Open;** no fix was attempted.

Admission books room for one volume's whole reservation on each shard. If several concentrate their load on one, no
scheduler can serve them, and the miss lasts until the rebalancer has moved members, about 35 s. Booking for that case would
divide the reservable IOPS by the stripe count.

In the model, eight volumes reserve a fifth of eight shards. With one of them skewed, all get their reservations. With all
skewed, the lowest second is 0.62 of a reservation. `HotShardTest.SeveralSkewedVolumesGetTheirReservations` is an expected
failure. The model has no rebalancer, so it shows the first second of the miss and not its length.
