#include "data_plane/store/directory.h"

#include "common/base/assert.h"

namespace keel::store {

std::vector<MemberStore*> Directory::list_members_from(MemberId first_id,
                                                       std::size_t count_max) const {
  std::vector<MemberStore*> members;
  members.reserve(std::min(members_by_id_.size(), count_max));
  for (auto entry = members_by_id_.lower_bound(first_id);
       entry != members_by_id_.end() && members.size() < count_max; ++entry) {
    members.push_back(entry->second);
  }
  return members;
}

Member* Directory::find_member(MemberId member_id) const {
  const auto found = members_by_id_.find(member_id);
  return found == members_by_id_.end() ? nullptr : found->second;
}

Member& Directory::create_member(const MemberRecord& record) {
  while (open_bucket_index_ < buckets_.size() &&
         buckets_[open_bucket_index_].members.size() >= Bucket::kMemberCountMax) {
    ++open_bucket_index_;
  }
  if (open_bucket_index_ == buckets_.size()) add_bucket();
  Member& member = add_member(buckets_[open_bucket_index_], record);
  member.apply_record(RecordType::kCreateMember, 0);
  return member;
}

Member& Directory::add_member(Bucket& bucket, const MemberRecord& record) {
  Member& member =
      *bucket.members.emplace_back(std::make_unique<Member>(context_, bucket.flags, record));
  const bool is_new = members_by_id_.emplace(record.member_id, &member).second;
  KEEL_ASSERT(is_new);
  set_member_count(member_count_ + 1);
  return member;
}

void Directory::delete_member(MemberId member_id) {
  members_by_id_.at(member_id)->apply_record(RecordType::kDeleteMember, 0);
  members_by_id_.erase(member_id);
}

void Directory::destroy_deleted_member(std::size_t bucket_index, std::size_t member_index) {
  auto& members = buckets_[bucket_index].members;
  members.erase(members.begin() + member_index);
  open_bucket_index_ = std::min(open_bucket_index_, bucket_index);
  set_member_count(member_count_ - 1);
}

// Reserves two blocks per bucket, so that a checkpoint can copy all buckets.
void Directory::set_member_count(std::uint64_t member_count) {
  constexpr std::uint64_t kMembersPerBlock = Bucket::kMemberCountMax / 2;
  context_.allocator.adjust_reservation(member_count / kMembersPerBlock -
                                        member_count_ / kMembersPerBlock);
  member_count_ = member_count;
}

void Directory::start_checkpoint() {
  ++context_.checkpoint_count;
  context_.changes = {};
  for (Bucket& bucket : buckets_) {
    bucket.flags.is_in_checkpoint = std::exchange(bucket.flags.is_dirty, false);
  }
}

}  // namespace keel::store
