#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "data_plane/store/journal.h"
#include "data_plane/store/member.h"

namespace keel::store {

// The members that one chain stores. A checkpoint rewrites only the buckets that changed.
struct Bucket {
  static constexpr std::size_t kMemberCountMax = 32;

  BucketFlags flags;
  // A deleted member stays until a checkpoint has disposed of its blocks.
  std::vector<std::unique_ptr<Member>> members;
  Chain chain;
};

// Owns the members of a store.
class Directory {
 public:
  explicit Directory(MemberContext& context) : context_(context) {}

  std::vector<MemberStore*> list_members_from(MemberId first_id, std::size_t count_max) const;
  Member* find_member(MemberId member_id) const;

  // These do not log. The member_id must be new, or must exist, respectively.
  Member& create_member(const MemberRecord& record);
  void delete_member(MemberId member_id);

  std::size_t get_bucket_count() const { return buckets_.size(); }
  Bucket& get_bucket(std::size_t bucket_index) { return buckets_[bucket_index]; }
  Bucket& add_bucket() { return buckets_.emplace_back(); }
  Member& add_member(Bucket& bucket, const MemberRecord& record);
  void destroy_deleted_member(std::size_t bucket_index, std::size_t member_index);

  // Puts the dirty buckets in a new checkpoint.
  void start_checkpoint();

 private:
  void set_member_count(std::uint64_t member_count);

  MemberContext& context_;
  std::deque<Bucket> buckets_;
  std::size_t open_bucket_index_ = 0;  // All buckets below it are full.
  std::uint64_t member_count_ = 0;     // In all buckets.
  absl::btree_map<MemberId, Member*> members_by_id_;
};

}  // namespace keel::store
