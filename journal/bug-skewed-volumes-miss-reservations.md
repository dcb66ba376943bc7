# Several volumes that skew onto one shard miss their reservations

Measured by the models that wrote `bench/rates --cases hot-shard`. **Open;** no fix exists.

Admission books room for one volume's whole reservation on each shard. If several concentrate their load on one, no
scheduler can serve them, and the miss lasts until the rebalancer has moved members, about 35 s. Booking for that case would
divide the reservable IOPS by the stripe count.

In the model, eight volumes reserve a fifth of eight shards. With one of them skewed, all get their reservations. With all
skewed, the lowest second is 0.62 of a reservation. `HotShardTest.SeveralSkewedVolumesGetTheirReservations` is an expected
failure. The model has no rebalancer, so it shows the first second of the miss and not its length.

**Why no fix exists.** The test's volumes ask one shard of 200,000 IOPS for 320,000, and its data is nowhere else that they read. In general, *n*
volumes of *s* stripes can put *s* times their base shares on one shard. Only three things could prevent that:

| Remedy | Why not |
|---|---|
| Book each volume's whole reservation on each of its shards | It does prevent the miss, but refuses reservations that fit: with 8 stripes, the cluster sells about a fifth as much |
| Move members sooner | The miss starts with the skew, and a copy takes time. Without the delay of 10 s, short bursts would start copies |
| Serve the load elsewhere | Reads already use both replicas. A write needs both |

Each volume keeps its base share meanwhile, so a neighbor with an even load loses nothing of its reservation.
