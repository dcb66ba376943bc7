# A MAC on every packet

## The problem
A capability's proof authenticated a connection once. After that, anyone who saw the traffic could forge frames, so the
network had to be trusted. The budget for a lone exchange is about 1 µs on each side, for everything.

## The first MAC: GMAC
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

## OCB replaces GMAC
Without AVX-512, OCB [raises the bulk rates by 10 to 20%](bulk-transfers.md#each-change-by-itself).
`experiments/packet_ciphers.cc`, nanoseconds on Zen 5:

| | 128 bytes | 1,456 | 4,256 |
|---|---|---|---|
| ipsec-mb GMAC, with AVX-512; without | 26; 42 | 81; 306 | 196; 822 |
| libgcrypt OCB, as associated data | 82 | 209 | 465 |
| **libgcrypt OCB, encrypting** | 82 | 155 | 300 |
| The rounds of AEGIS-128X2, with a copy | 41 | 76 | 151 |

- Encrypting is the faster use of OCB, because only it has VAES code in libgcrypt 1.10. It also replaces the copy into the
  packet, and the second library is gone.
- **It costs lone requests with AVX-512 about 0.3 µs a side.** In `keel_rpc_probe` with 300 connections, medians of five runs,
  a shard's check went from 0.75 to 1.13 µs, a read from 1.18 to 1.50 and a write from 0.93 to 1.33. The key's state is a
  separate allocation of 24 cache lines. Without AVX-512, a block saves 0.5 µs against that. CPUs without VAES were not measured.
- A partial cipher block takes 25 ns. So 32 bytes stay in the clear and not 28, which also leaves whole blocks at an MTU of
  1,500: 188 ns for such a packet, not 214.
- RFC 7253 limits a key to 2⁴⁸ blocks, which is a month at 2 GB/s. So the client reconnects before that.
- AEGIS would be best in every column, and has no expanded key. Neither Debian 12 nor conda-forge packages libaegis, and Keel
  does not implement ciphers. Use it once a distribution has it.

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
