# Keeping a host's volumes on few stores

## Problem

A host's 15 volumes have about 400 members, and each went to any store. So a store served nearly as many hosts as it had
members, and the count grew with the fleet until then: 1,216 hosts with 360 nodes. Each is a connection, and few requests
share a packet. [On 400 machines](fleet-run.md#400-nodes), a node completed 30% of the rate of one among eight.

## Options

| Option | Verdict |
|---|---|
| Cells: fixed groups of nodes, each with its own hosts | Not built. A rebuild stays within one cell, and 100 nodes in a cell would keep most of the fan-in |
| A hash of the host's name selects its stores | Not built. It ignores the load, and a new node changes the selection of hosts whose data stays |
| A record for each host | Not built. It is a second fact that a restore and every move must keep true |
| A host's stores are those that have its members (chosen) | The cache derives them. The first 24 members choose among all stores by load, and later ones among those 24 |

The sets of two hosts overlap at random, so a lost node's hosts together reach most of the fleet. Each of them takes one
new store in its place.

A volume is usually created before it is assigned. While it has never had a lease, it has no data, so the assignment
gives it new members in the same transaction. A volume with data is not moved: that would copy it after each live
migration. Migrations therefore add stores to a host's set, which was not simulated.

## Wrong guesses

All rows are `keel_fleet simulate --nodes 400 --volumes 30000 --node-shards 1 --rack-nodes 20`, after 360 nodes have grown
to 400.

| Version | Hosts of a store: mean; of a new one | A node's bytes / mean |
|---|---|---|
| No locality | 1,029 | 0.97 to 1.20 |
| A new store prefers the members of its present hosts | 111; about 20 | 0.95 to 1.13 |
| But only up to each host's mean share of a store | 120; about 110 | 0.96 to 1.11 |
| And only members that keep its IOPS and bytes even | 120 | 0.97 to 1.03 |

- I took the 1.13 for a cost of locality, but it was worse without. Premium members are few and large, so a new store's
  IOPS lag at random, and it made up for them with many members that also brought bytes.
- A fixed 24 stores cannot serve hosts of any size. With 200 volumes a host and one store for each 128 members, 16 hosts
  decided a store's load, and its bytes were 0.89 to 1.12 of the mean. With 96 members they are 0.95 to 1.06.
- In a young cluster, the rebalancer spread the first hosts over all empty stores, one member each. A store now takes a
  further host only if that host's usual share would even the loads.

## Stores of unequal capacity

In `bench/fleet`, the rebalancer moved 1,304 members to five of 400 stores in the four minutes after the volumes were
created, so idle volumes held 251 connections. The placer minimized the sum of the squared utilizations, which books a
store in proportion to the square of its capacity. The rebalancer evens the utilizations, and fills a store below 0.8 of
the mean. Every simulation had had equal stores, but real ones are calibrated.

In a unit test, a store of half the capacity got 22 replicas instead of 40. The placer now divides the marginal cost by the
member's share of the store, which leaves the order of equal stores unchanged.
