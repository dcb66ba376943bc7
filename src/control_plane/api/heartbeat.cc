#include "control_plane/api/heartbeat.h"

#include <algorithm>

namespace keel::api {
namespace {

void truncate_list(auto& list, std::size_t size_max) {
  list.resize(std::min(list.size(), size_max));
}

}  // namespace

void truncate_lists(StoreHeartbeat& store, std::size_t store_count) {
  std::ranges::sort(store.statistics.corrupt_member_ids);
  truncate_list(store.statistics.corrupt_member_ids, kCorruptMemberCountMax);
  std::ranges::sort(store.statistics.holder_silences, {}, &HolderSilence::silence_ms);
  truncate_list(store.statistics.holder_silences, kHolderSilenceCountMax / store_count);
  truncate_list(store.demand.busiest_members, kBusiestMemberCountMax);
}

}  // namespace keel::api
