#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>

#include "common/base/prefetch.h"
#include "data_plane/shard/session.h"

namespace keel::shard {

// The sessions of one connection, by channel_id.
//
// With hundreds of clients, each pointer from the hash table to the session, its member, and that
// one's volume and store costs a cache miss. So a small cache inside the connection has all their
// addresses, and the misses overlap. See journal/short-path.md.
class SessionTable {
 public:
  SessionTable() = default;
  SessionTable(const SessionTable&) = delete;
  SessionTable& operator=(const SessionTable&) = delete;
  ~SessionTable() {
    for (const auto& [channel_id, session] : sessions_) session->close();
  }

  std::size_t get_size() const { return sessions_.size(); }

  // Returns null if there is none. Otherwise it starts to load what a request will need.
  Session* find_session(std::uint32_t channel_id) {
    CacheEntry& entry = cache_[channel_id % kCacheSize];
    if (entry.session == nullptr || entry.channel_id != channel_id) {
      const auto found = sessions_.find(channel_id);
      if (found == sessions_.end()) return nullptr;
      Session& session = *found->second;
      prefetch_object(session);
      if (!session.has_member()) return &session;
      HostedMember& member = *session.member;
      prefetch_object(member);
      entry = {channel_id, &session, &member, member.volume.get(), &member.get_store()};
    }
    prefetch_bytes(entry.store, kStoreBytes);
    prefetch_object(*entry.session);
    prefetch_bytes(entry.member, sizeof(HostedMember));
    prefetch_bytes(entry.volume, sizeof(HostedVolume));
    return entry.session;
  }

  // Requires that there is none for `channel_id`.
  void add_session(std::uint32_t channel_id, const SessionPointer& session) {
    sessions_.emplace(channel_id, session);
  }

  // Does nothing if there is none.
  void close_session(std::uint32_t channel_id) {
    cache_[channel_id % kCacheSize] = {};
    if (const auto entry = sessions_.extract(channel_id)) entry.mapped()->close();
  }

 private:
  // A client numbers its channels consecutively.
  static constexpr std::size_t kCacheSize = 8;
  // The start of a store::MemberStore has its state.
  static constexpr std::size_t kStoreBytes = 6 * kCacheLineBytes;

  struct CacheEntry {
    std::uint32_t channel_id = 0;
    Session* session = nullptr;
    // Only for prefetching, because the member may have been deleted.
    const void* member = nullptr;
    const void* volume = nullptr;
    const void* store = nullptr;
  };

  std::array<CacheEntry, kCacheSize> cache_;
  absl::flat_hash_map<std::uint32_t, SessionPointer> sessions_;
};

}  // namespace keel::shard
