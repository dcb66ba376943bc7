#include "tools/bench/native_transport.h"

#include <fmt/core.h>

#include <algorithm>
#include <string>

namespace keel::bench {
namespace {

// A thread can block in only one context, so this bounds the delay of the others.
constexpr Duration kOwnContextPollInterval = 200us;

}  // namespace

NativeTransport::NativeTransport(Client& client, const IoContextOptions& options,
                                 std::span<const VolumePlan* const> volumes)
    : client_(client), shared_context_(client, options), volumes_(volumes.size()) {
  std::vector<std::string> shared_names;
  for (const VolumePlan* volume : volumes) {
    if (!volume->group->has_own_context) shared_names.push_back(volume->cluster_name);
  }
  shared_volumes_ = shared_context_.attach_all(shared_names);
  auto shared_volume = shared_volumes_.begin();
  for (std::size_t index = 0; index < volumes.size(); ++index) {
    if (volumes[index]->group->has_own_context) {
      attach_in_own_context(index, volumes[index]->cluster_name);
    } else {
      volumes_[index] = &*shared_volume++;
    }
  }
}

NativeTransport::~NativeTransport() {
  try {
    shared_context_.detach_all(shared_volumes_);
  } catch (const Error& error) {
    fmt::print(stderr, "warning: {}\n", error.what());
  }
}

void NativeTransport::poll(Duration timeout) {
  for (auto& [index, own] : own_contexts_) {
    const bool has_worked = own.is_receiving && own.context.poll();
    timeout = has_worked ? 0ns : std::min(timeout, kOwnContextPollInterval);
  }
  shared_context_.wait(timeout);
}

void NativeTransport::reconnect(std::size_t volume_index) {
  const std::string name = volumes_[volume_index]->get_name();
  own_contexts_.erase(volume_index);
  attach_in_own_context(volume_index, name);
}

// Omits volumes with their own context, whose totals restart with each reconnect.
Counters NativeTransport::read_counters() const {
  Counters counters;
  for (const Volume& volume : shared_volumes_) {
    add_counters(counters, get_volume_counters(volume.get_statistics()));
  }
  return counters;
}

void NativeTransport::attach_in_own_context(std::size_t volume_index, const std::string& name) {
  volumes_[volume_index] =
      &own_contexts_.try_emplace(volume_index, client_, name).first->second.volume;
}

}  // namespace keel::bench
