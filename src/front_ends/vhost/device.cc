#include "front_ends/vhost/device.h"

#include <algorithm>

#include "common/logging/log.h"

namespace keel::vhost {
namespace {

constexpr std::uint64_t kProtocolFeatures =
    make_mask(kProtocolMultipleQueues, kProtocolLogFile, kProtocolReplyAck, kProtocolBackEndChannel,
              kProtocolConfig, kProtocolInflightFile);

// The payload of the messages that set a queue's event.
constexpr std::uint64_t kQueueIndexMask = 0xff;
constexpr std::uint64_t kFlagNoEvent = 0x100;

// The logs are followed by a byte for each queue, which is 1 once that queue has started. The files
// of earlier releases lack these bytes.
Message create_inflight_file(InflightDescription description) {
  description.range = {.size_bytes = description.queue_count * (sizeof(InflightLog) + 1)};
  return make_message(MessageType::kGetInflightFile, description)
      .with_descriptor(create_memory_file("keel-inflight", description.range.size_bytes));
}

void set_logged_state(Queue& queue) {
  if (queue.ring && queue.ring->get_memory_state() != MemoryState::kStale)
    queue.ring->set_memory_state(MemoryState::kLogged);
}

// Call it once QEMU has merged the dirty log or is about to, or has ended the migration.
void clear_logged_state(Queue& queue) {
  if (queue.ring && queue.ring->get_memory_state() == MemoryState::kLogged)
    queue.ring->set_memory_state(MemoryState::kComplete);
}

}  // namespace

std::size_t Device::run_slice(std::size_t slice_bytes) {
  if (has_stale_memory_ && context_.volume.allows_stale_memory()) clear_stale_state();
  const std::size_t cost = dispatcher_.run_slice(slice_bytes);
  if (!memory_.has_pages_to_mark()) return cost;
  memory_.mark_next_pages();
  context_.request_slice();
  return cost + slice_bytes;
}

bool Device::try_quiesce(const Message& message) {
  const MessageType type = message.type;
  if (type != MessageType::kSetMemoryTable && type != MessageType::kGetQueueBase) return true;
  if (type == MessageType::kGetQueueBase) {
    Queue& queue = get_queue(message.get_object<vhost_vring_state>().index);
    if (!std::exchange(queue.is_stopping, true)) queue.wake();
  }
  dispatcher_.pause();
  if (!dispatcher_.is_idle() || memory_.has_pages_to_mark()) return false;
  for (Queue& queue : queues_) queue.publish_completions();
  return true;
}

std::optional<Message> Device::handle_message(Message message) {
  std::optional<Message> reply = execute_message(message);
  if (!reply && (message.flags & kFlagNeedsReply) != 0)
    reply = make_message(message.type, std::uint64_t{0});
  if (reply) reply->flags = kFlagReply;
  return reply;
}

std::optional<Message> Device::execute_message(Message& message) {
  switch (message.type) {
    case MessageType::kGetFeatures:
      return make_message(message.type, get_offered_features());
    case MessageType::kGetProtocolFeatures:
      return make_message(message.type, kProtocolFeatures);
    case MessageType::kGetQueueCount:
      return make_message(message.type, std::uint64_t{kQueueCountMax});
    case MessageType::kGetConfig:
      may_be_reconnecting_ &= is_running();
      return get_config(message.get_object<ConfigHeader>());
    case MessageType::kGetInflightFile:
      return create_inflight_file(message.get_object<InflightDescription>());
    case MessageType::kGetQueueBase:
      return stop_queue(message.get_object<vhost_vring_state>().index);

    case MessageType::kSetOwner:
      may_be_reconnecting_ = true;
      break;
    case MessageType::kResetOwner:
    case MessageType::kSetLogEvent:
    case MessageType::kSetProtocolFeatures:
    case MessageType::kSetQueueError:
      break;
    case MessageType::kSetFeatures:
      set_features(message.get_object<std::uint64_t>());
      break;
    case MessageType::kSetMemoryTable:
      set_memory_table(message);
      break;
    case MessageType::kSetLogBase:
      memory_.set_dirty_log(
          {message.take_descriptor(), message.get_object<FileRange>(), context_.unmapper});
      return make_message(message.type, std::uint64_t{0});
    case MessageType::kSetInflightFile:
      set_inflight_file(message);
      break;
    case MessageType::kSetBackEndChannel:
      back_end_channel_.emplace(message.take_descriptor());
      break;
    default:
      configure_queue(message);
  }
  return std::nullopt;
}

void Device::configure_queue(Message& message) {
  switch (message.type) {
    case MessageType::kSetQueueSize: {
      const auto [index, size] = message.get_object<vhost_vring_state>();
      get_queue(index).size = size;
      break;
    }
    case MessageType::kSetQueueBase: {
      const auto [index, base_index] = message.get_object<vhost_vring_state>();
      get_queue(index).base_index = base_index;
      break;
    }
    case MessageType::kSetQueueEnabled: {
      const auto [index, is_enabled] = message.get_object<vhost_vring_state>();
      get_queue(index).is_enabled = is_enabled != 0;
      get_queue(index).wake();
      break;
    }
    case MessageType::kSetQueueAddresses: {
      const auto addresses = message.get_object<vhost_vring_addr>();
      Queue& queue = get_queue(addresses.index);
      queue.addresses = addresses;
      if (queue.ring) queue.ring->translate_addresses(addresses);
      break;
    }
    case MessageType::kSetQueueCall: {
      const auto value = message.get_object<std::uint64_t>();
      get_queue(value & kQueueIndexMask)
          .set_call_event((value & kFlagNoEvent) != 0 ? reactor::FileDescriptor{}
                                                      : message.take_descriptor());
      break;
    }
    case MessageType::kSetQueueKick:
      start_queue(message.get_object<std::uint64_t>() & kQueueIndexMask, message.take_descriptor());
      break;
    default:
      check_input(false, "message type {} is not supported", static_cast<unsigned>(message.type));
  }
}

std::uint64_t Device::get_offered_features() const {
  return get_block_features(context_.volume) |
         make_mask(VIRTIO_F_VERSION_1, VIRTIO_RING_F_INDIRECT_DESC, VHOST_F_LOG_ALL,
                   kFeatureProtocolFeatures);
}

void Device::set_features(std::uint64_t features) {
  features_ = features;
  memory_.set_logging((features & make_mask(VHOST_F_LOG_ALL)) != 0);
  for (Queue& queue : queues_) update_logged_state(queue);
  // The migration began before this connection, and QEMU discards the log of one that ends.
  if (memory_.is_logging() && !has_started_queue_) memory_.start_marking_all_pages();
}

void Device::set_memory_table(const Message& message) {
  const std::size_t region_count = message.get_object<MemoryTableHeader>().region_count;
  check_input(region_count == message.descriptors.size(),
              "a memory table has {} regions and {} file descriptors", region_count,
              message.descriptors.size());
  std::vector<GuestMemory::Region> regions;
  for (const reactor::FileDescriptor& file : message.descriptors) {
    const auto description = message.get_object<RegionDescription>(
        sizeof(MemoryTableHeader) + regions.size() * sizeof(RegionDescription));
    regions.push_back(
        {description,
         {file, {description.size_bytes, description.file_offset_bytes}, context_.unmapper}});
  }
  memory_.set_regions(std::move(regions));
  for (Queue& queue : queues_) {
    if (queue.ring) queue.ring->translate_addresses(queue.addresses);
  }
  resume_queues();
}

// A newer front end may know of fields beyond virtio_blk_config, which read as zeros.
Message Device::get_config(const ConfigHeader& header) {
  std::array<std::byte, 256> space{};
  check_input(is_within(header.offset_bytes, header.size_bytes, space.size()),
              "{} bytes at offset {} exceed the configuration space of {} bytes", header.size_bytes,
              header.offset_bytes, space.size());
  const virtio_blk_config config = get_block_config(context_.volume);
  std::memcpy(space.data(), &config, sizeof(config));
  announced_size_bytes_ = read_size_bytes_ = context_.volume.get_size_bytes();
  Message reply = make_message(MessageType::kGetConfig, header);
  std::ranges::copy(std::span{space}.subspan(header.offset_bytes, header.size_bytes),
                    std::back_inserter(reply.payload));
  return reply;
}

void Device::set_inflight_file(Message& message) {
  check_input(!is_running(), "the inflight file cannot change while a queue is running");
  const FileRange range = message.get_object<InflightDescription>().range;
  inflight_logs_ = {message.take_descriptor(), {.size_bytes = range.size_bytes}, context_.unmapper};
}

Queue& Device::get_queue(std::uint32_t index) {
  check_input(index < kQueueCountMax, "the queue index is {}; expected less than {}", index,
              kQueueCountMax);
  while (queues_.size() <= index)
    queues_.emplace_back(context_.poller,
                         [this](Queue& queue) { dispatcher_.add_ready_queue(queue); });
  return queues_[index];
}

void Device::start_queue(std::uint32_t index, reactor::FileDescriptor kick_event) {
  Queue& queue = get_queue(index);
  queue.set_kick_event(std::move(kick_event));
  has_started_queue_ = true;
  // QEMU ignores an announcement that it receives after it has begun to stop the device.
  if (!is_running()) announced_size_bytes_ = read_size_bytes_;
  if (!may_be_reconnecting_) dispatcher_.record_guest_run();
  if (!queue.ring) {
    InflightLog& log =
        index < count_shared_logs()
            ? reinterpret_cast<InflightLog*>(inflight_logs_.get_bytes().data())[index]
            : queue.private_log;
    queue.ring.emplace(memory_, queue.size, queue.addresses, log);
    record_queue_start(index);
    check_memory_state(queue);
  }
  queue.is_enabled |= (features_ & make_mask(kFeatureProtocolFeatures)) == 0;
  queue.wake();
  // QEMU does not read the configuration when it reconnects, or when a migration ends.
  announce_size();
}

Message Device::stop_queue(std::uint32_t index) {
  Queue& queue = get_queue(index);
  clear_logged_state(queue);
  queue.stop();
  if (!is_running()) may_be_reconnecting_ = false;
  has_stale_memory_ &= is_running();
  resume_queues();
  return make_message(MessageType::kGetQueueBase, vhost_vring_state{index, queue.base_index});
}

// A ring without reads gets the state too, because the guest can write to it what it has read from
// another ring or device. But QEMU does not stop the queues at the switch if it has started them
// for a stopped guest, so nothing would clear theirs.
void Device::update_logged_state(Queue& queue) const {
  if (!memory_.is_logging()) return clear_logged_state(queue);
  if (dispatcher_.has_guest_run()) set_logged_state(queue);
}

void Device::record_logged_request(const Ring& ring) {
  if (ring.get_memory_state() != MemoryState::kLogged)
    std::ranges::for_each(queues_, set_logged_state);
}

// A source that reconnects keeps its inflight file, and its memory is complete. A destination's
// file is new, but an earlier agent may have created it.
void Device::record_queue_start(std::uint32_t index) {
  const MutableBytes flags =
      inflight_logs_.get_bytes().subspan(count_shared_logs() * sizeof(InflightLog));
  if (index >= flags.size()) return;
  const std::atomic_ref has_started{flags[index]};
  Ring& ring = queues_[index].ring.value();
  if (has_started.load() == std::byte{0} && ring.get_memory_state() == MemoryState::kLogged)
    ring.set_memory_state(MemoryState::kStale);
  has_started.store(std::byte{1});
}

void Device::check_memory_state(Queue& started_queue) {
  update_logged_state(started_queue);
  const auto is_stale = [](const Queue& queue) {
    return queue.ring && queue.ring->get_memory_state() == MemoryState::kStale;
  };
  if (std::ranges::none_of(queues_, is_stale)) return;
  if (context_.volume.allows_stale_memory()) return clear_stale_state();
  has_stale_memory_ = true;
  for (Queue& queue : queues_) {
    if (!queue.ring) continue;
    queue.ring->set_memory_state(MemoryState::kStale);
    queue.has_failed = true;
  }
  if (std::exchange(has_logged_stale_memory_, true)) return;
  logging::log_error(
      "a guest migrated while its QEMU was disconnected from the source's agent, so its memory can "
      "lack the data of reads, and its requests wait; end this QEMU and resume the source's (but "
      "reset the guest if it has written to a disk that does not wait), or "
      "attach again with --allow-stale-memory if the guest read nothing during this migration "
      "before that disconnection",
      {{"volume_id", context_.serial_number}});
}

// A ring that is also corrupt fails again at its next request.
void Device::clear_stale_state() {
  has_stale_memory_ = false;
  for (Queue& queue : queues_) {
    if (!queue.ring) continue;
    if (queue.ring->get_memory_state() == MemoryState::kStale)
      queue.ring->set_memory_state(MemoryState::kComplete);
    update_logged_state(queue);
    queue.has_failed = false;
    queue.wake();
  }
}

bool Device::is_running() const {
  return std::ranges::any_of(queues_, [](const Queue& queue) { return queue.ring.has_value(); });
}

bool Device::is_recoverable() const {
  for (std::size_t index = count_shared_logs(); index < queues_.size(); ++index) {
    if (queues_[index].ring) return false;
  }
  return true;
}

void Device::resume_queues() {
  dispatcher_.resume();
  for (Queue& queue : queues_) queue.wake();
}

void Device::announce_size() {
  const std::uint64_t size_bytes = context_.volume.get_size_bytes();
  if (size_bytes == announced_size_bytes_ || !is_running()) return;
  if (!context_.volume.is_size_current()) return;
  const bool has_grown = std::exchange(announced_size_bytes_, size_bytes) != 0;
  if (back_end_channel_) return back_end_channel_->send(make_message(kConfigChangeMessage));
  if (!has_grown) return;
  logging::log_warning("a guest cannot learn of a resize, because it has no back-end channel",
                       {{"volume_id", context_.serial_number}, {"size_bytes", size_bytes}});
}

void Device::check_memory() const {
  check_input(!memory_.has_faulted() && !inflight_logs_.has_faulted(),
              "an access to the shared memory raised SIGBUS; check the host's free huge pages");
}

void Device::close() {
  dispatcher_.close();
  has_stale_memory_ = false;
  for (Queue& queue : queues_) queue.stop();
}

}  // namespace keel::vhost
