#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "common/base/intrusive_list.h"
#include "front_ends/agent/tls/channel.h"

namespace keel::agent::tls {

// The running relays between TCP clients and exports. It is thread-safe.
//
// An export drops the requests of a connection that has ended, so a relay must end before a later
// connection is served. But the end of a TCP stream waits behind its data, and the kernel of a
// killed client keeps sending that. See journal/dead-clients.md.
class RelaySet {
 public:
  // Copies in both directions until one side ends. `server` is connected to `socket_path`.
  void run_relay(const std::filesystem::path& socket_path, Channel& client, Channel& server);

  // Waits until each relay to `socket_path` has ended, or has read far enough ahead to show that
  // its client was alive at this call. Throws Error at `deadline`.
  void verify_clients(const std::filesystem::path& socket_path, TimePoint deadline);

 private:
  class Relay;
  struct Entry : ListNode<> {
    std::filesystem::path socket_path;
    int wake_descriptor = -1;
    std::uint64_t verified_request_count = 0;
  };

  std::mutex mutex_;
  std::condition_variable change_;
  IntrusiveList<Entry> entries_;
  std::uint64_t request_count_ = 0;  // Of the calls of verify_clients.
};

}  // namespace keel::agent::tls
