#pragma once

#include <string_view>

#include "front_ends/nbd/export.h"
#include "unit/exports/memory_volume.h"
#include "unit/nbd/memory_socket.h"

namespace keel::nbd {

// An export named "disk" whose volume and clients are in memory.
struct MemoryExport {
  MemoryExport(exports::Server& server, std::size_t size_bytes)
      : volume(size_bytes), nbd_export(server, "disk", volume, clients.listen()) {
    nbd_export.add_read_only_listener(read_only_clients.listen());
  }

  void deliver_readiness() {
    clients.deliver_readiness();
    read_only_clients.deliver_readiness();
  }

  MemoryClients clients;
  MemoryClients read_only_clients;
  exports::MemoryVolume volume;
  Export nbd_export;
};

inline void write_option(Channel& channel, Option option, std::string_view data = {}) {
  channel.write_object(
      OptionHeader{.option = static_cast<std::uint32_t>(option), .length_bytes = data.size()});
  channel.write(std::as_bytes(std::span{data}));
}

inline void write_client_flags(Channel& channel) {
  channel.write_object(BigEndian32{kHandshakeFixedNewstyle | kHandshakeNoZeroes});
}

// Writes a whole handshake. With `has_extensions` it selects `reply_format` and block status.
inline void write_handshake(Channel& channel, bool has_extensions,
                            Option reply_format = Option::kStructuredReply) {
  using namespace std::string_view_literals;
  write_client_flags(channel);
  if (has_extensions) {
    write_option(channel, reply_format);
    write_option(channel, Option::kSetMetaContext, "\0\0\0\0\0\0\0\1\0\0\0\17base:allocation"sv);
  }
  if (reply_format == Option::kExtendedHeaders)
    return write_option(channel, Option::kGo, "\0\0\0\0\0\0"sv);
  write_option(channel, Option::kExportName);
}

}  // namespace keel::nbd
