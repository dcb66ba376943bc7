# A MAC on every packet

## The problem
A capability's proof authenticated a connection once. After that, anyone who saw the traffic could forge frames, so the
network had to be trusted. The budget for a lone exchange is about 1 µs on each side, for everything.

## The MAC
`experiments/packet_macs.cc`, nanoseconds for one packet with a warm key, on a Zen 5 core:

| | 128 bytes | 1,456 | 4,256 |
|---|---|---|---|
| **ipsec-mb, GCM with only additional data** | **27** | **71** | **197** |
| ipsec-mb, its three GMAC calls | 45 | 98 | 221 |
| ipsec-mb, GCM that also encrypts | 54 | 127 | 266 |
| ipsec-mb, restricted to AVX2 | 32 | 257 | 822 |
| Nettle UMAC-64 | 54 | 163 | 367 |
| libgcrypt GMAC | 73 | 315 | 771 |
| libgcrypt Poly1305-AES | 71 | 417 | 1,194 |
| OpenSSL's EVP GMAC | 192 | 419 | 780 |

- The program's cold columns hardly differ, and prove nothing: the core overlaps the misses of consecutive calls. The
  cost of a cold key shows only in [the whole exchange](one-transport.md#cost).
- ipsec-mb 1.3 is only fast with AVX-512. Without, it equals libgcrypt on blocks, and UMAC would be twice as fast. UMAC
  was rejected for its 64-bit tag, its 2.5 KiB of state and a further library.
- Every call of ipsec-mb writes one global error code. With four threads in a loop, the three GMAC calls went from 46 to
  145 ns, and the one GCM call from 30 to between 43 and 80. So the module makes one call.
- ipsec-mb depends only on libc, but is 12 MB on disk, takes 0.4 ms to initialize, and exists only for x86-64. Other
  architectures compile the same GMAC from libgcrypt, which Keel already needs. Both gave equal tags on x86-64, and a
  test compares the selected one with OpenSSL. Nothing was run on another architecture.
- Encryption would cost 70 ns more for a block. Blocks are ciphertext already, so only the headers would gain.

## One key, not one for each direction
An expanded key is 1 KiB, or 16 cache lines, more than twice the rest of a connection's hot state. With the direction in
the nonce, a reply uses the key that its request has just loaded, and a reflected packet still fails.

## The exchange
X25519 takes 35 µs for a key pair and 38 µs for a secret. One key pair for each start of a core halves a handshake. Keys
that only authenticate need no forward secrecy, and both nonces make each connection's key unique.

The first version derived keys from a seed, so that simulations would repeat. The tests of the holder give all their
clients one seed, so those had one nonce and one key, and hung. In production that mistake would repeat GMAC nonces.
Secrets now come from OpenSSL's generator, in the simulator too, because no decision depends on their values.

## Packets that cannot have a tag
- **A refusal** of a handshake must repeat the client's nonce, and only delays the next attempt.
- **A restarted shard** has no key for an old connection. The first version reconnected when such a notice repeated the
  tag of a probe and one more timeout passed. Under random faults, a damaged probe followed by a loss ended a healthy
  connection, and a listener could have done the same during any pause of 1 ms. Now two probes in a row must be refused,
  after 100 ms of silence, by when the holder has left the shard anyway. QUIC's reset token would be quicker, but needs a
  key that outlives restarts, and fails when another node takes the address.
- **A hello** has no cookie. Its answer is no larger, the budget bounds the CPU time to a fifth, and connections without
  a proof are evicted first. A flood can still delay honest handshakes, and a cookie would not stop a tenant's.
