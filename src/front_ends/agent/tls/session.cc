#include "front_ends/agent/tls/session.h"

#include <vector>

#include "common/base/assert.h"
#include "common/base/ids.h"
#include "common/reactor/socket_setup.h"
#include "front_ends/agent/tls/channel.h"
#include "front_ends/agent/tls/relay.h"
#include "front_ends/nbd/tls_protocol.h"
#include "keel/status.h"

namespace keel::agent::tls {
namespace {

using nbd::Option;
using nbd::OptionReply;

constexpr Duration kNegotiationTimeout = 30s;
// Above the export's own limit, which has an error reply.
constexpr std::size_t kMessageBytesMax = 64 << 10;

void require(bool condition, const char* reason) {
  if (!condition) throw Error(StatusCode::kPermissionDenied, reason);
}

// An option or a reply to one.
template <typename Header>
struct Message {
  explicit Message(Channel& channel) : header(channel.read_object<Header>()) {
    require(header.magic == Header{}.magic && header.length_bytes <= kMessageBytesMax,
            "a message has a wrong magic number, or exceeds 64 KiB");
    data.resize(header.length_bytes);
    channel.read_bytes(data);
  }

  Option get_option() const { return Option{header.option.value()}; }
  void write_to(Channel& channel) const {
    channel.write_bytes(get_object_bytes(header));
    channel.write_bytes(data);
  }

  Header header;
  std::vector<std::byte> data;
};

void send_reply(Channel& client, Option option, OptionReply type) {
  client.write_bytes(get_object_bytes(
      nbd::OptionReplyHeader{.option = to_integer(option), .type = to_integer(type)}));
}

// Refuses every option until the client asks for TLS. Returns the client's flags.
nbd::BigEndian32 negotiate_tls(Channel& client) {
  client.write_bytes(get_object_bytes(nbd::Greeting{}));
  const auto flags = client.read_object<nbd::BigEndian32>();
  require((flags | nbd::kHandshakeNoZeroes) == nbd::Greeting{}.flags,
          "the client's flags are not those of the fixed newstyle negotiation");
  while (true) {
    const Message<nbd::OptionHeader> request{client};
    const Option option = request.get_option();
    if (option == Option::kAbort) send_reply(client, option, OptionReply::kAck);
    // kExportName has no error reply.
    require(option != Option::kAbort && option != Option::kExportName,
            "the client does not use TLS");
    if (option != nbd::kOptionStartTls) {
      send_reply(client, option, nbd::kErrorTlsRequired);
    } else if (!request.data.empty()) {
      send_reply(client, option, OptionReply::kErrorInvalid);
    } else {
      send_reply(client, option, OptionReply::kAck);
      return flags;
    }
  }
}

// Returns the type of the last of the export's replies to one option.
OptionReply relay_replies(Channel& server, Channel& client) {
  while (true) {
    const Message<nbd::OptionReplyHeader> reply{server};
    reply.write_to(client);
    const OptionReply type{reply.header.type.value()};
    if (type == OptionReply::kAck || type >= OptionReply::kErrorUnsupported) return type;
  }
}

// Returns at the start of the transmission phase. The export answers every option but kStartTls.
void relay_options(Channel& client, Channel& server) {
  while (true) {
    const Message<nbd::OptionHeader> request{client};
    const Option option = request.get_option();
    if (option == nbd::kOptionStartTls) {
      send_reply(client, option, OptionReply::kErrorInvalid);
      continue;
    }
    request.write_to(server);
    if (option == Option::kExportName || option == Option::kAbort) return;
    if (relay_replies(server, client) == OptionReply::kAck && option == Option::kGo) return;
  }
}

struct Authentication {
  const AccessLookup& find_access;
  std::string identity;
  std::optional<ExportAccess> access;
};

// OpenSSL stops at the first identity that has a key, and the handshake then needs that key.
unsigned find_key(SSL* session, const char* identity, unsigned char* key, unsigned key_bytes_max) {
  auto& authentication = *static_cast<Authentication*>(SSL_get_app_data(session));
  authentication.identity = identity == nullptr ? "" : identity;
  const auto& access = authentication.access = authentication.find_access(authentication.identity);
  return access ? access->key.copy(reinterpret_cast<char*>(key), key_bytes_max) : 0;
}

}  // namespace

security::TlsContext create_nbd_context() {
  security::TlsContext context = security::create_server_context();
  // NBD requires TLS 1.2, where only this suite has a pre-shared key, forward secrecy and AEAD. In
  // TLS 1.3, a pre-shared key implies SHA-256.
  KEEL_ASSERT(SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1 &&
              SSL_CTX_set_cipher_list(context.get(), "ECDHE-PSK-CHACHA20-POLY1305") == 1 &&
              SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_read_ahead(context.get(), 1);
  SSL_CTX_set_psk_server_callback(context.get(), find_key);
  return context;
}

void run_session(int socket, SSL_CTX* context, const AccessLookup& find_access,
                 const std::function<void(const std::string& identity)>& on_authenticated) {
  const TimePoint deadline = BootClock::now() + kNegotiationTimeout;
  Authentication authentication{find_access};
  Channel client{socket, deadline};
  const nbd::BigEndian32 flags = negotiate_tls(client);
  client.start_tls(context, &authentication);
  require(authentication.access.has_value(), "the client has no pre-shared key");

  const reactor::FileDescriptor export_socket =
      reactor::start_unix_connection(authentication.access->socket_path);
  // The volume may have been detached and attached again during the handshake.
  require(export_socket.is_valid() && find_access(authentication.identity) == authentication.access,
          "the volume is no longer attached");
  on_authenticated(authentication.identity);
  Channel server{export_socket.get(), deadline};
  server.read_object<nbd::Greeting>();
  server.write_bytes(get_object_bytes(flags));
  server.write_bytes(get_object_bytes(nbd::OptionHeader{.option = to_integer(Option::kRelayed)}));
  server.read_object<nbd::OptionReplyHeader>();
  relay_options(client, server);
  run_relay(client, server);
}

}  // namespace keel::agent::tls
