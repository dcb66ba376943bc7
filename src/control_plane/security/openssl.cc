#include "control_plane/security/openssl.h"

#include <openssl/err.h>
#include <poll.h>
#include <unistd.h>

#include <system_error>

#include "common/base/assert.h"

namespace keel::security {

std::string take_openssl_error() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "unknown error" : reason;
}

short get_poll_events(BIO* stream) { return BIO_should_write(stream) ? POLLOUT : POLLIN; }

bool wait_until_ready(BIO* stream, TimePoint deadline) {
  pollfd event{static_cast<int>(BIO_get_fd(stream, nullptr)), get_poll_events(stream)};
  const Duration timeout = deadline - BootClock::now();
  return timeout > 0s && TEMP_FAILURE_RETRY(poll(&event, 1, timeout / 1ms)) == 1;
}

TlsContext create_server_context() {
  TlsContext context{SSL_CTX_new(TLS_server_method())};
  KEEL_ASSERT(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) == 1);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

}  // namespace keel::security
