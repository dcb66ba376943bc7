# A key for each node

**Problem.** Every node held the secret that signs capabilities, because a shard verifies a handshake by
computing the signature itself. One compromised storage machine could therefore open, overwrite or fence
any stripe of any volume.

The options were compared by reasoning, not by measurement.

| Option | Result |
|---|---|
| Public-key signatures, so that nodes only verify | Each `open` costs the shard's core a verification, far more than two HMACs, and a restarted node receives thousands at once. The signature would no longer be secret, so the proof of possession would need a second key pair for each lease. |
| A key for each store | The capability already names the stores. But a node chooses its store identifiers, and an empty or restored database cannot tell that one belongs to another node. |
| A key for each node, derived from the secret and the node's name (chosen) | A node's token is already limited to its name. A grant carries one signature for each member, and the handshake costs the shard what it did. |

**Delivery.** A key file for each node would be one more secret to install. A shard never serves before
a controller has answered its heartbeat, so the reply carries the key, and a storage machine's disk holds
only a token that can be revoked.

**Pulls.** A member that syncs used to sign the holder's capability to open its source. Passing it the
source's signature would let it write there, and fence the holder within its epoch. A read-only signature
is not enough either: each pull repeats the holder's header, with which the source settles its tail and
a witness drops blocks. So the ticket is bound to the three values of that header. Frames are not
encrypted, and a listener on the network could reuse a plain ticket on its own connection, so the holder
masks it with an HMAC under the pulling member's signature.

**What remains.** A node can still return wrong ciphertext or wrong sequences for the stripes in which it
has a member, and a sync copies them. Preventing that needs authenticated blocks and Byzantine quorums.
