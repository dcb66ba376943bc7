#include "tools/bench/nvme_transport.h"

#include <fmt/core.h>

#include "common/reactor/socket.h"
#include "common/reactor/socket_setup.h"
#include "front_ends/nvme/address.h"

namespace keel::bench {
namespace {

constexpr Duration kConnectTimeout = 60s;
constexpr Duration kConnectPollInterval = 100ms;

}  // namespace

NvmeTransport::NvmeTransport(std::span<const VolumePlan* const> volumes, bool is_spinning)
    : volumes_(volumes.begin(), volumes.end()),
      is_spinning_(is_spinning),
      initiators_(volumes.size()) {
  for (std::size_t index = 0; index < volumes.size(); ++index) reconnect(index);
}

void NvmeTransport::poll(Duration timeout) {
  const bool has_worked = poll_ready_queues();
  epoll_.wait(is_spinning_ || has_worked ? 0ns : timeout);
  epoll_.dispatch();
  poll_ready_queues();
}

// The queues that become ready meanwhile wait for the next call.
bool NvmeTransport::poll_ready_queues() {
  if (ready_queues_.empty()) return false;
  nvme::InitiatorQueue::ReadyList queues;
  queues.swap(ready_queues_);
  while (!queues.empty()) queues.front().poll();
  return true;
}

void NvmeTransport::reconnect(std::size_t volume_index) {
  const VolumePlan& volume = *volumes_[volume_index];
  const nvme::Address address = nvme::parse_uri(volume.uri);
  std::unique_ptr<nvme::Initiator>& initiator = initiators_[volume_index];
  initiator.reset();
  endpoint_ = address.endpoint;
  connect_deadline_ = BootClock::now() + kConnectTimeout;
  const nvme::InitiatorOptions options{
      .subsystem_nqn = address.nqn,
      .host_nqn = nvme::derive_nqn("keel bench"),
      .io_queue_count = static_cast<std::uint16_t>(volume.group->connection_count)};
  try {
    nvme::InitiatorNetwork& network = *this;
    initiator = std::make_unique<nvme::Initiator>(network, ready_queues_, options);
  } catch (const Error& error) {
    throw Error(error.get_code(),
                fmt::format("cannot connect to a volume of group {} at {}: {}", volume.group->name,
                            to_string(endpoint_), error.what()));
  }
  check_export_size(volume, initiator->get_size_bytes());
}

void NvmeTransport::set_receiving(std::size_t volume_index, bool is_receiving) {
  for (nvme::InitiatorQueue& queue : initiators_[volume_index]->get_queues())
    queue.set_receiving(is_receiving);
}

std::unique_ptr<io::Socket> NvmeTransport::connect() {
  return std::make_unique<reactor::StreamSocket>(epoll_, reactor::start_tcp_connection(endpoint_));
}

void NvmeTransport::wait_for_sockets() {
  if (BootClock::now() >= connect_deadline_) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("the controller did not answer within {} s", kConnectTimeout / 1s));
  }
  epoll_.wait(kConnectPollInterval);
  epoll_.dispatch();
}

}  // namespace keel::bench
