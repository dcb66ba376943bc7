#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

namespace keel::security {

template <auto kFree>
struct OpensslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename T, auto kFree>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<kFree>>;

using BioChain = OpensslPointer<BIO, BIO_free_all>;
using TlsContext = OpensslPointer<SSL_CTX, SSL_CTX_free>;

// Returns the reason of this thread's oldest error, and clears its error queue.
std::string take_openssl_error();

// Returns a context without credentials for TLS 1.3 servers, which keeps no sessions.
TlsContext create_server_context();

}  // namespace keel::security
