#include "front_ends/vhost/front_end.h"

#include <poll.h>

#include "common/reactor/socket_setup.h"

namespace keel::vhost {
namespace {

constexpr int kReplyTimeoutMilliseconds = 180'000;

constexpr std::uint64_t kFeatures =
    make_mask(VIRTIO_F_VERSION_1, VIRTIO_RING_F_INDIRECT_DESC, kFeatureProtocolFeatures);
constexpr std::uint64_t kOptionalFeatures = make_mask(VIRTIO_BLK_F_MQ, VIRTIO_BLK_F_WRITE_ZEROES);
constexpr std::uint64_t kProtocolFeatures =
    make_mask(kProtocolMultipleQueues, kProtocolReplyAck, kProtocolConfig, kProtocolInflightFile);

}  // namespace

FrontEnd::FrontEnd(std::size_t queue_count, std::uint16_t queue_size)
    : inflight_description_{.queue_count = static_cast<std::uint16_t>(queue_count),
                            .queue_size = queue_size} {
  while (queues_.size() < queue_count) queues_.emplace_back(memory_, queue_size);
}

std::uint64_t FrontEnd::connect(const std::filesystem::path& socket_path) {
  disconnect();
  reactor::FileDescriptor connection = reactor::start_unix_connection(socket_path);
  if (!connection.is_valid()) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("no vhost-user back end listens on {}", socket_path.native()));
  }
  socket_.emplace(std::move(connection));
  const auto features = call({MessageType::kGetFeatures}).get_object<std::uint64_t>();
  check_input((features & kFeatures) == kFeatures, "{} offers features {:#x}; expected {:#x}",
              socket_path.native(), features, kFeatures);
  const std::uint64_t protocol_features =
      call({MessageType::kGetProtocolFeatures}).get_object<std::uint64_t>() & kProtocolFeatures;
  socket_->send(make_message(MessageType::kSetProtocolFeatures, protocol_features));
  call({MessageType::kSetOwner});
  const std::uint64_t size_bytes = reads_size ? read_size_bytes() : 0;

  call(make_message(MessageType::kSetFeatures, features & (kFeatures | kOptionalFeatures)));
  if ((protocol_features & make_mask(kProtocolInflightFile)) != 0) share_inflight_file();
  call(make_message(MessageType::kSetMemoryTable, MemoryTableHeader{.region_count = 1},
                    RegionDescription{.size_bytes = DriverMemory::kSizeBytes})
           .with_descriptor(memory_.get_file()));
  for (std::uint32_t index = 0; index < queues_.size(); ++index) start_queue(index);
  return size_bytes;
}

Message FrontEnd::call(Message message) {
  message.flags |= kFlagNeedsReply;
  socket_->send(message);
  while (true) {
    if (std::optional<Message> reply = socket_->receive()) return *std::move(reply);
    pollfd entry{.fd = socket_->get_descriptor(), .events = POLLIN};
    if (poll(&entry, 1, kReplyTimeoutMilliseconds) == 0) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("the vhost-user back end did not answer message type {}",
                              static_cast<unsigned>(message.type)));
    }
  }
}

std::uint64_t FrontEnd::read_size_bytes() {
  const Message reply = call(make_message(
      MessageType::kGetConfig, ConfigHeader{.size_bytes = sizeof(std::uint64_t)}, std::uint64_t{}));
  return reply.get_object<std::uint64_t>(sizeof(ConfigHeader)) * kSectorBytes;
}

void FrontEnd::request_inflight_file() {
  Message reply = call(make_message(MessageType::kGetInflightFile, inflight_description_));
  inflight_description_ = reply.get_object<InflightDescription>();
  inflight_file_ = reply.take_descriptor();
}

void FrontEnd::share_inflight_file() {
  if (!inflight_file_.is_valid()) request_inflight_file();
  call(make_message(MessageType::kSetInflightFile, inflight_description_)
           .with_descriptor(inflight_file_));
}

void FrontEnd::start_queue(std::uint32_t index) {
  const DriverQueue& queue = queues_[index];
  call(make_message(MessageType::kSetQueueSize,
                    vhost_vring_state{index, inflight_description_.queue_size}));
  call(make_message(MessageType::kSetQueueBase, vhost_vring_state{index, queue.load_used_index()}));
  call(make_message(MessageType::kSetQueueAddresses, queue.get_addresses(index)));
  call(make_message(MessageType::kSetQueueCall, std::uint64_t{index})
           .with_descriptor(queue.get_call_event()));
  call(make_message(MessageType::kSetQueueKick, std::uint64_t{index})
           .with_descriptor(queue.get_kick_event()));
  if (enables_queues)
    call(make_message(MessageType::kSetQueueEnabled, vhost_vring_state{index, 1}));
}

}  // namespace keel::vhost
