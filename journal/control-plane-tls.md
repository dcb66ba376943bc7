# The cost of TLS, tokens and the audit log

**Problem.** Security is on by default, so it must not slow creates and attaches. httplib's TLS server
occupies a thread for each open connection, and every node and host keeps one. So the controller wraps
each socket in an OpenSSL BIO chain of its own, and a handshake holds a thread only while it computes.

## Before and after

`bench/control-plane` on 10 vCPUs of a busy EPYC host, with 3 controllers and 3 etcd members; three
alternating runs. Times are medians in ms, for 50 GiB volumes.

| | Plaintext, one token | TLS, roles, wrapped keys, audit log |
|---|---|---|
| Attach on an open connection | 5.5, 8.3, 5.3 | 5.3, 5.9, 7.0 |
| Show on an open connection | 2.1, 2.7, 2.7 | 3.0, 2.2, 2.8 |
| Create on a new connection | 7.2, 11.9, 7.1 | 15.9, 21.0, 18.3 |
| `keel volume create` | 27, 35, 28 | 43, 47, 45 |
| `keel volume attach` | 29, 37, 28 | 36, 47, 37 |
| Creates a second, 10,000 volumes | 801, 998, 924 | 988, 774, 602 |
| Attaches a second, from 256 new clients | 2,748, 3,467, 3,023 | **615**, 2,765, 2,423 |

A request costs no more than the noise. A new connection costs about 8 ms.

**Wrong guess: the certificate.** A profile showed big-number arithmetic, but an Ed25519 certificate
left the handshake at 8.7 ms, against 7.9 with ECDSA. The cause is the key exchange: this machine's
OpenSSL configuration prefers P-384, for which `openssl speed` gives 735 operations a second, against
21,800 for X25519, OpenSSL's default. Keel does not override the groups, because they are the system's
policy. No figure here was measured with another configuration.

**Wrong guess: the common name.** etcd logged "ignoring common name in gRPC-gateway proxy request" for every
request, hundreds a second in a fleet. A certificate without a common name changed nothing. The cause is
`client-cert-auth`, which is unnecessary: `trusted-ca-file` alone makes etcd require a client certificate.

## Probes multiplied the handshakes

The run with 615 attaches a second led to the client's probe. It sent a request with a timeout of 30 ms to
each controller in turn, then with 250 ms, to skip a silent one. With TLS, clients that arrive together
delay each other's handshakes beyond that, abandon them, and start up to six more each.

The probe is now an empty connection, which a running controller closes without any cryptography. With
500 clients that make their first request at once, and 3 controllers on 3 vCPUs:

| Probe | Median ms | Worst ms | CPU of the controllers, s |
|---|---|---|---|
| A request | 3,918, 2,121, 3,614 | 4,321, 2,551, 4,089 | 11.7, 7.0, 11.3 |
| An empty connection | 774, 565, 561 | 889, 769, 760 | 2.2, 1.9, 2.1 |
