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

**Attempts.** Both were built, run on the controller's logic with 8 shards of 200,000 IOPS, and undone. The first had admission
book the *k* largest reservations of each shard instead of one. These are the members that a shard then took, about three for each volume of 8 stripes:

| *k* | 1 | 2 | 4 | 8 | All |
|---|---|---|---|---|---|
| Reservations of 40,000 | 37 | 27 | 9 | 6 | 6 |
| Reservations of 2,500 | 597 | 597 | 597 | 597 | 104 |

Only the last column prevents the miss, and it sells a sixth. Any other *k* costs large volumes, and fails with a few more that skew.

The second started moves after 2 s of overload instead of 10. With instant copies, ten skewed volumes were relieved after 4 s
instead of 12, in one round of 7 moves. So most of the measured 35 s is probably the copying, at recovery's 5% of a saturated shard. And
an overload of 5 s caused 7 moves (`RebalancerTest.ShortOverloadsMoveNothing`), each of which pins its member for ten minutes.

Each volume keeps its base share meanwhile, so a neighbor with an even load loses nothing of its reservation.
