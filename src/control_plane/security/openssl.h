#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "common/base/time.h"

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

// Returns what the last operation on a non-blocking stream waits for: POLLIN or POLLOUT.
short get_poll_events(BIO* stream);
// Returns false if `deadline` passes before that operation can continue.
bool wait_until_ready(BIO* stream, TimePoint deadline);

// Repeats operation(stream, arguments...) until it returns a positive number, fails, or times out.
int complete_operation(BIO* stream, TimePoint deadline, const auto& operation, auto... arguments) {
  while (true) {
    const int result = operation(stream, arguments...);
    if (result > 0 || !BIO_should_retry(stream)) return result;
    if (!wait_until_ready(stream, deadline)) return -1;
  }
}

// Returns a context without credentials for TLS 1.3 servers, which keeps no sessions.
TlsContext create_server_context();

}  // namespace keel::security
