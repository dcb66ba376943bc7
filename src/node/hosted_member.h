#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>

#include "node/dispatcher.h"
#include "replication/member.h"

namespace keel::node {

struct QueuedRequest : ListNode<QueuedRequest> {};

// One volume's scheduler flow, which all its members on this shard share.
struct HostedVolume {
  qos::Flow flow;
  // From the newest capability.
  Revision issued_revision{};
  LeaseEpoch lease_epoch{};
  qos::Settings settings;
  std::uint32_t stripe_count = 1;
  // The replicas, and the witnesses that are in a pair. Each has a base share.
  std::uint32_t serving_member_count = 0;
  qos::ServiceCounters counters;  // The holder's latest.
};

// The volatile state of a member. Sessions and tasks keep it alive after the member is deleted.
class HostedMember {
 public:
  static constexpr std::size_t kCorruptBlockCountMax = 4096;

  explicit HostedMember(store::MemberStore& store) : protocol_(store) {}

  bool is_deleted() const { return is_deleted_; }
  void mark_deleted() { is_deleted_ = true; }

  // Both require !is_deleted().
  replication::Member& get_protocol() { return protocol_; }
  store::MemberStore& get_store() { return protocol_.get_store(); }

  // Updates corrupt_blocks with the result of a read of settled blocks.
  void record_read(const store::ReadOperation& read) {
    for (std::uint32_t index = 0; index < read.block_count; ++index) {
      const std::uint64_t block = read.block_indexes[index];
      if (read.blocks[index].state == store::BlockState::kCorrupt) {
        // The next scrub finds a forgotten block again.
        if (corrupt_blocks.size() == kCorruptBlockCountMax)
          corrupt_blocks.erase(corrupt_blocks.begin());
        corrupt_blocks.insert(block);
      } else if (!corrupt_blocks.empty()) {
        corrupt_blocks.erase(block);
      }
    }
  }

  std::shared_ptr<HostedVolume> volume;  // Null until a channel is opened.
  bool is_serving = false;
  std::uint32_t unanswered_credit = 0;
  store::CommitIndex promise_commit_index{};
  IntrusiveList<QueuedRequest, QueuedRequest> queued_requests;
  std::uint64_t sync_count = 0;  // A sync ends when a newer one starts.
  absl::btree_set<std::uint64_t> corrupt_blocks;

 private:
  replication::Member protocol_;
  bool is_deleted_ = false;
};

}  // namespace keel::node
