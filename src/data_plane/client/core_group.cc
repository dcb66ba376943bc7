#include "data_plane/client/core_group.h"

#include <thread>
#include <utility>

namespace keel::client {

void CoreGroup::add_core(std::uint32_t core_index, EngineContext& context,
                         std::function<void()> wake) {
  cores_.at(core_index).context = &context;
  cores_[core_index].wake = std::move(wake);
}

void CoreGroup::call_cores(std::uint32_t caller_index, std::span<const std::uint32_t> core_indexes,
                           absl::FunctionRef<void(std::size_t)> function) {
  std::atomic<std::size_t> pending_count{core_indexes.size()};
  for (std::size_t position = 0; position < core_indexes.size(); ++position) {
    Core& core = cores_[core_indexes[position]];
    {
      const std::lock_guard lock(core.mutex);
      core.calls.push_back({function, position, &pending_count});
      core.has_calls = true;
    }
    if (threading_ == Threading::kSingleThread) run_calls(core_indexes[position]);
    core.wake();
  }
  while (pending_count > 0)
    if (!run_calls(caller_index)) std::this_thread::yield();
}

bool CoreGroup::run_calls(std::uint32_t core_index) {
  if (!has_calls(core_index)) return false;
  Core& core = cores_[core_index];
  std::vector<Call> calls;
  {
    const std::lock_guard lock(core.mutex);
    calls.swap(core.calls);
    core.has_calls = false;
  }
  for (const Call& call : calls) {
    call.function(call.position);
    --*call.pending_count;
  }
  return true;
}

void CoreGroup::publish_load(std::uint32_t core_index, Load load, Duration work_time,
                             TimePoint now) {
  cores_[core_index].work_time = get_work_time(core_index) + work_time;
  cores_[core_index].load = load;
  cores_[core_index].load_time = now;
}

CoreGroup::Load CoreGroup::get_load(std::uint32_t core_index, TimePoint now) const {
  const Core& core = cores_[core_index];
  return now < core.load_time.load() + 3 * kLoadInterval ? core.load.load() : Load{};
}

bool CoreGroup::try_add_sole_claim(std::uint32_t core_index) {
  std::uint32_t expected_count = 0;
  return cores_[core_index].claim_count.compare_exchange_strong(expected_count, 1);
}

}  // namespace keel::client
