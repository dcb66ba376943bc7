#pragma once

#include <string>

// A cluster's own certificate authority. Keys are ECDSA P-256.
namespace keel::security {

inline constexpr int kAuthorityValidityDays = 20 * 365;
inline constexpr int kCertificateValidityDays = 365;

// A certificate and its key, in the PEM format.
struct KeyPair {
  std::string certificate;
  std::string private_key;
};

KeyPair create_authority();

// Returns a certificate for servers at the numeric `address`, which also identifies clients of
// etcd. Throws Error if `authority` is malformed, or its key does not match its certificate.
KeyPair issue_certificate(const KeyPair& authority, const std::string& address,
                          const std::string& host_name = "");

}  // namespace keel::security
