#include "control_plane/api/heartbeat.h"

#include <algorithm>

namespace keel::api {
namespace {

void truncate_list(auto& list, std::size_t size_max) {
  list.resize(std::min(list.size(), size_max));
}

}  // namespace

void truncate_lists(StoreHeartbeat& store, std::size_t store_count) {
  std::vector<MemberId>& corrupt_ids = store.statistics.corrupt_member_ids;
  std::ranges::sort(corrupt_ids);
  if (const std::size_t count = kCorruptMemberCountMax / store_count; corrupt_ids.size() > count) {
    store.first_omitted_member_id = corrupt_ids[count];
    corrupt_ids.resize(count);
  }
  std::ranges::sort(store.statistics.holder_silences, {}, &HolderSilence::silence_ms);
  truncate_list(store.statistics.holder_silences, kHolderSilenceCountMax / store_count);
  truncate_list(store.demand.busiest_members, kBusiestMemberCountMax);
}

bool may_be_corrupt(const StoreHeartbeat& store, MemberId member_id) {
  return (store.first_omitted_member_id && member_id >= *store.first_omitted_member_id) ||
         std::ranges::binary_search(store.statistics.corrupt_member_ids, member_id);
}

}  // namespace keel::api
