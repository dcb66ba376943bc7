// A guest offers requests and overwrites its rings at any time, while its front end sends
// messages, the volume stalls, and the agent restarts.

#include <sys/eventfd.h>

#include "common/logging/log.h"
#include "front_ends/vhost/device.h"
#include "fuzz/support/input.h"
#include "unit/exports/memory_volume.h"

namespace keel::fuzz {
namespace {

using vhost::make_message;
using vhost::Message;
using vhost::MessageType;

// The guest's two regions are adjacent. In their file, a guard of zeros surrounds each.
constexpr std::uint64_t kRegionBytes = 4096;
constexpr std::uint64_t kFileBytes = 5 * kRegionBytes;
constexpr std::uint32_t kQueueSize = 8;
constexpr std::uint64_t kAvailableAddress = 0x100;
constexpr std::uint64_t kUsedAddress = 0x200;
constexpr std::uint64_t kCommandAddress = 0x400;
constexpr std::uint64_t kCommandBytes = 0x80;
constexpr vhost_vring_addr kAddresses{.used_user_addr = kUsedAddress,
                                      .avail_user_addr = kAvailableAddress};

// What is too slow to create for each input.
struct Host {
  Host() { logging::configure_logging(logging::Format::kText, "error"); }

  reactor::Reactor reactor;
  reactor::FileDescriptor event{eventfd(0, EFD_NONBLOCK)};
  reactor::FileDescriptor memory_file = vhost::create_memory_file("memory", kFileBytes);
  reactor::FileDescriptor log_file = vhost::create_memory_file("logs", kRegionBytes);
  vhost::Mapping memory{memory_file, {kFileBytes}};
  vhost::Mapping logs{log_file, {kRegionBytes}};
};

Host& get_host() {
  static Host host;
  return host;
}

vhost::RegionDescription describe_region(std::uint64_t index) {
  return {index * kRegionBytes, kRegionBytes, index * kRegionBytes, (2 * index + 1) * kRegionBytes};
}

class Program {
 public:
  explicit Program(Input& input) : input_(input) {
    std::memset(host_.memory.get_bytes().data(), 0, kFileBytes);
    std::memset(host_.logs.get_bytes().data(), 0, kRegionBytes);
    restart_device();
  }

  void run_input() {
    while (!input_.is_exhausted()) run_step();
    volume_.is_paused = false;
    device_->close();
    run_core();
    KEEL_ASSERT(!device_->has_requests_in_flight());
    static constexpr std::array<std::byte, kRegionBytes> kGuard{};
    for (std::uint64_t offset = 0; offset < kFileBytes; offset += 2 * kRegionBytes) {
      KEEL_ASSERT(has_moved_regions_ ||
                  std::memcmp(&host_.memory.get_bytes()[offset], kGuard.data(), kRegionBytes) == 0);
    }
  }

 private:
  static constexpr std::uint32_t kSetupMessageCount = 8;

  void run_step() {
    switch (input_.take_below(12)) {
      case 0:
      case 1:
      case 2:
        return offer_request();
      case 3:
      case 4:
        return FieldMutation(input_).apply(get_region().subspan(
            input_.PickValueInArray({0UL, kAvailableAddress, kUsedAddress, kCommandAddress})));
      case 5:
        volume_.is_paused = input_.ConsumeBool();
        volume_.request_count_max = input_.take_below(16);
        return;
      case 6:
        return send_arbitrary_message();
      case 7:
        // New mappings take longer than all other steps together.
        if (input_.take_below(8) == 7) restart_device();
        return;
      default:
        return run_core();
    }
  }

  MutableBytes get_region() const {
    return host_.memory.get_bytes().subspan(kRegionBytes, kRegionBytes);
  }
  void write_object(std::uint64_t address, const auto& object) const {
    std::memcpy(&get_region()[address], &object, sizeof(object));
  }

  vring_desc take_descriptor(std::uint64_t address, std::uint32_t size_bytes, std::uint16_t flags,
                             std::uint16_t next) {
    if (input_.take_below(4) != 3) return {address, size_bytes, flags, next};
    return {input_.take_near(address), input_.take_near(size_bytes), input_.take_near(flags),
            input_.take_near(next)};
  }

  void offer_request() {
    const std::uint16_t head = available_index_ % kQueueSize;
    const std::uint64_t address = kCommandAddress + head * kCommandBytes;
    const std::uint32_t type = input_.take_below(VIRTIO_BLK_T_WRITE_ZEROES + 1);
    const bool has_range = type >= VIRTIO_BLK_T_DISCARD;
    write_object(address, virtio_blk_outhdr{type, 0, input_.take_near<std::uint64_t>(1)});
    write_object(address + 16, virtio_blk_discard_write_zeroes{input_.take_near<std::uint64_t>(1),
                                                               input_.take_near<std::uint32_t>(9),
                                                               input_.take_below(3)});
    const std::uint64_t data_address =
        input_.PickValueInArray({kRegionBytes - 100, 2 * kRegionBytes - 1024});
    const std::uint16_t direction = type == VIRTIO_BLK_T_OUT ? 0 : VRING_DESC_F_WRITE;
    const std::array table{take_descriptor(address, has_range ? 32 : 16, VRING_DESC_F_NEXT, 1),
                           take_descriptor(data_address, 1024, VRING_DESC_F_NEXT | direction, 2),
                           take_descriptor(address + 32, 1, VRING_DESC_F_WRITE, 0)};
    write_object(address + 64, table);
    write_object(head * sizeof(vring_desc),
                 take_descriptor(address + 64, sizeof(table), VRING_DESC_F_INDIRECT, 0));
    if (head == 0 && input_.ConsumeBool()) write_object(0, table);
    write_object(kAvailableAddress + sizeof(vring_avail) + head * sizeof(head), head);
    write_object(kAvailableAddress + offsetof(vring_avail, idx), ++available_index_);
  }

  Message make_valid_message(std::uint32_t index) const {
    switch (index) {
      case 0:
        return make_message(MessageType::kSetFeatures, vhost::make_mask(VHOST_F_LOG_ALL));
      case 1:
        return make_message(MessageType::kSetMemoryTable, vhost::MemoryTableHeader{2},
                            describe_region(0), describe_region(1))
            .with_descriptor(host_.memory_file)
            .with_descriptor(host_.memory_file);
      case 2:
        return make_message(MessageType::kSetLogBase, vhost::FileRange{1, kRegionBytes - 1})
            .with_descriptor(host_.log_file);
      case 3:
        return make_message(MessageType::kSetInflightFile,
                            vhost::InflightDescription{{sizeof(vhost::InflightLog)}})
            .with_descriptor(host_.log_file);
      case 4:
        return make_message(MessageType::kSetQueueSize, vhost_vring_state{0, kQueueSize});
      case 5:
        return make_message(MessageType::kSetQueueAddresses, kAddresses);
      case 6:
        return make_message(MessageType::kSetQueueCall, 0UL).with_descriptor(host_.event);
      case 7:
        return make_message(MessageType::kSetQueueKick, 0UL).with_descriptor(host_.event);
      default:
        return make_message(MessageType{index - kSetupMessageCount}, std::array<std::byte, 40>{});
    }
  }

  void send_arbitrary_message() {
    Message message = make_valid_message(input_.take_below(kSetupMessageCount + 34));
    if (input_.ConsumeBool()) {
      FieldMutation(input_).apply(message.payload);
      has_moved_regions_ |= message.type == MessageType::kSetMemoryTable;
    }
    if (input_.take_below(8) == 7) message.payload.resize(input_.take_below(40));
    if (is_closed_) return;
    try {
      if (device_->try_quiesce(message)) device_->handle_message(std::move(message));
    } catch (const Error&) {
      is_closed_ = true;
      device_->close();
    }
  }

  void restart_device() {
    volume_.requests.clear();
    device_.emplace(context_);
    is_closed_ = false;
    for (std::uint32_t index = 0; index < kSetupMessageCount; ++index)
      device_->handle_message(make_valid_message(index));
  }

  void run_core() {
    timers_.set_time(timers_.get_time() + 1ms);
    timers_.run_due_timers(1);
    device_->run_slice(4096);
    volume_.poll(timers_.get_time());
    poller_.poll(TimePoint{});
  }

  Input& input_;
  Host& host_ = get_host();
  TimerQueue timers_;
  vhost::QueuePoller poller_{host_.reactor};
  exports::MemoryVolume volume_{16 << 10};
  exports::MemoryBudget budget_{kTransferBytesMax};
  vhost::DeviceContext context_{poller_, timers_, budget_, nullptr, volume_, "serial", [] {}};
  std::optional<vhost::Device> device_;
  std::uint16_t available_index_ = 0;
  bool is_closed_ = false;
  bool has_moved_regions_ = false;
};

}  // namespace
}  // namespace keel::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return keel::fuzz::run_program<keel::fuzz::Program>(data, size);
}
