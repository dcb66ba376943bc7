#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "data_plane/rpc/packet_key.h"

namespace keel::rpc {

// The highest version and level that both sides support, and their common features. A sender uses
// the lower of this level and the cluster's, so raising the latter needs no new connection.
struct Agreement {
  std::uint16_t version = 0;
  std::uint16_t level = 0;
  std::uint64_t feature_bits = 0;

  bool operator==(const Agreement&) const = default;
};

std::optional<Agreement> negotiate_offers(const Offer& first, const Offer& second);

// The key exchange authenticates nobody. But both ends of a connection have equal challenges only
// if they share its key and have seen the same offers. So a side that verifies a MAC of its peer's
// challenge, under a secret that the two share, has excluded a man in the middle.
struct Binding {
  Nonce client_challenge{};
  Nonce server_challenge{};

  bool operator==(const Binding&) const = default;
};

struct Session {
  PacketKey::Secret secret{};
  Binding binding;
  Agreement agreement;
};

// Fills `bytes` from the system's generator. Secrets have no seed, not even in a simulation, whose
// course does not depend on their values: two equal seeds would repeat keys and nonces.
void draw_secret_bytes(MutableBytes bytes);

// An ephemeral X25519 key pair, which all connections of one Client or Server share. That halves
// the cost of a handshake, and a key that only authenticates needs no forward secrecy.
class KeyExchange {
 public:
  explicit KeyExchange(const Offer& offer);
  // Each result has a new nonce.
  Greeting make_greeting(std::uint32_t connection_id) const;
  // Returns nothing if the offers are incompatible or the peer's public key is invalid.
  std::optional<Session> derive_session(Role role, const Greeting& hello,
                                        const Greeting& welcome) const;

 private:
  const Offer offer_;
  std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key_pair_;
  PublicKey public_key_{};
};

}  // namespace keel::rpc
