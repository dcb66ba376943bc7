# Tokens, tenants and keys

**Problem.** One token gave every machine and user every right, and etcd held the volume keys in
plaintext. These options were compared by reasoning and tests; [control-plane-tls.md](control-plane-tls.md)
has the cost of the result.

| Question | Chosen | Rejected |
|---|---|---|
| Tokens that must work before etcd has any | Hashes in a file of each controller, which is reread when it changes. A record in etcd revokes one | Signed tokens cannot be listed, and their key on each controller mints any token. Importing the file into etcd needs a leader's loop, and removing a line would then not remove the token |
| Who generates a token | The caller, who sends its hash | A controller cannot repeat its reply to a retry without storing the token |
| When a revocation applies | The cache authenticates, and the plan and the reply check again on the state that they have synchronized anyway | The cache alone lets a token work for as long as a watch lags. A read of etcd for each request costs a round trip, and stops usage reports during an outage |
| A revoked token's record | Kept | If it is deleted, a creation that waited in a paused controller's socket brings the token back |
| Names | A tenant and a name, joined by a tab, which no name contains | Global names with an owner reveal a name by its conflict. A slash is valid in names, so tenant `a` with `b/c` would be tenant `a/b` with `c` |
| Exact quotas | Sums in the cache. Every increase already rewrites the admission record, which serializes them | A counter record for each tenant is one more write, and can drift |
| Where keys are unwrapped | In the attach alone | In the record codec, every cache and every backup would hold them in plaintext, and each start would unwrap all |
| Which cluster key is current | A record, which a rotation changes | "The last in the file" makes new volumes unreadable to a controller that has not received the file yet |
| Certificates | Only control machines have one, so one authority serves the API and etcd | Client certificates for nodes and hosts need a second authority for etcd, revocation lists, and yearly work on every machine |
| Callers of the agent | A host's token, checked with a controller | The socket's mode alone: `keel volume attach` with a tenant's token would succeed with the agent's rights |

**Request identifiers can leak too.** The list of deleted creations was global, so a conflict would tell a tenant
that another had used the same `request_id`, such as `pvc-17`. They are now qualified like names.

**A default argument broke repairs.** `ClusterState::get_volume(name)` kept a default tenant so that the
tests did not change. The leader used it, only to log a change, and threw for a volume of any other
tenant: none was ever repaired. Every test of repair used the default tenant and passed. A search for
the remaining callers found it, and `test_volume_of_a_tenant_is_repaired` now fails on it.

**A wrong key file went unnoticed.** Before the first rotation there is no record, and "the first key in
the file" let a controller with another cluster's file create volumes that only it could attach. The
current key is now that of any existing volume.

**The first test of concurrent quotas could not fail.** It passed with the admission record removed,
because each request began with a TLS handshake, which spread them out. All 30 now connect first, and
send at a barrier. Since controllers take turns at creations, that bug again hides from this test, so concurrent
resizes cover the admission record on a cluster, and `AccessTest` covers it for creations.

**Not done.** Frames to shards are not signed: that would put a MAC over every byte on the polling cores
of both sides. Nodes verify capabilities with the secret that also signs them, because they sign each
other's pulls. Both limits are in the threat model.
