#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "control_plane/security/openssl.h"

namespace keel::agent::tls {

// What a client's identity stands for.
struct ExportAccess {
  std::string key;  // The pre-shared key's bytes.
  std::filesystem::path socket_path;

  bool operator==(const ExportAccess&) const = default;
};

// Returns nothing for an unknown identity, which is any text that a client sent.
using AccessLookup = std::function<std::optional<ExportAccess>(const std::string& identity)>;

security::TlsContext create_nbd_context();

// Serves a TCP client in the FORCEDTLS mode of NBD, as a client of the export that its key belongs
// to. Returns when either side closes. Throws Error if that happens before the transmission phase.
void run_session(int socket, SSL_CTX* context, const AccessLookup& find_access,
                 const std::function<void(const std::string& identity)>& on_authenticated);

}  // namespace keel::agent::tls
