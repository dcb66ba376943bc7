#include "tools/bench/vhost_transport.h"

#include <fmt/core.h>

namespace keel::bench {

VhostTransport::Device::Device(const VolumePlan& plan)
    : volume(plan), front_end(plan.group->connection_count, vhost::kQueueSizeMax) {}

VhostTransport::VhostTransport(std::span<const VolumePlan* const> volumes, bool is_spinning)
    : is_spinning_(is_spinning) {
  for (const VolumePlan* volume : volumes) {
    devices_.emplace_back(*volume);
    reconnect(devices_.size() - 1);
  }
}

Status VhostTransport::submit(std::size_t volume_index, Request& request) {
  if ((request.offset_bytes | request.length_bytes) % vhost::kSectorBytes != 0 ||
      request.length_bytes / vhost::kSectorBytes > UINT32_MAX) {
    return {StatusCode::kInvalidArgument};
  }
  Device& device = devices_[volume_index];
  auto& queues = device.front_end.get_queues();
  queues[device.request_count++ % queues.size()].submit(request);
  return {};
}

void VhostTransport::reconnect(std::size_t volume_index) {
  Device& device = devices_[volume_index];
  const VolumePlan& volume = device.volume;
  device.watches.clear();
  check_export_size(volume, device.front_end.connect(volume.uri));
  const auto add_watch = [&](int descriptor, reactor::Watch::Handler handler) {
    if (!device.watches.emplace_back(epoll_, descriptor, std::move(handler))
             .set_events(EPOLLIN | EPOLLET)) {
      reactor::throw_system_error("watch", volume.uri);
    }
  };
  add_watch(device.front_end.get_socket().get_descriptor(), [&volume](std::uint32_t) {
    throw Error(StatusCode::kUnavailable, fmt::format("{} closed its connection", volume.uri));
  });
  for (vhost::DriverQueue& queue : device.front_end.get_queues()) {
    queue.set_interrupts_enabled(!is_spinning_);
    add_watch(queue.get_call_event().get(), [](std::uint32_t) {});
  }
}

void VhostTransport::poll(Duration timeout) {
  const bool has_completions = run_queues();
  epoll_.wait(is_spinning_ || has_completions ? 0ns : timeout);
  if (epoll_.dispatch()) run_queues();
}

bool VhostTransport::run_queues() {
  bool has_completions = false;
  for (Device& device : devices_) {
    for (vhost::DriverQueue& queue : device.front_end.get_queues()) {
      if (queue.is_idle()) continue;  // Reading hundreds of rings would delay the others.
      if (device.is_receiving) has_completions |= queue.run_completions();
      queue.kick();
    }
  }
  return has_completions;
}

}  // namespace keel::bench
