// Drives one export with an admin queue and two I/O queues. The input is a program of steps: raw
// bytes, well-framed PDUs, and changes to the sockets, the volume and the time. Besides what the
// sanitizers find, it checks that the export neither spins nor keeps a connection whose host has
// gone, and that all its output is well-formed.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <cstdint>
#include <string>

#include "front_ends/nvme/address.h"
#include "unit/nvme/memory_export.h"

namespace keel::nvme {
namespace {

constexpr std::uint32_t kVolumeSectorCount = 1024;

enum class Step : std::uint8_t {
  kRawBytes,
  kRawCommand,
  kAdminCommand,
  kIoCommand,
  kHostData,
  kLimitSocket,
  kCloseSocket,
  kReconnect,
  kChangeVolume,
  kRunIterations,
  kMaxValue = kRunIterations,  // For ConsumeEnum.
};

constexpr exports::ServerOptions kOptions{.export_connection_count_max = 6,
                                          .connection_memory_bytes_max = 128 << 10,
                                          .export_memory_bytes_max = 256 << 10,
                                          .preallocated_bytes = 0};

class Program {
 public:
  Program(const std::uint8_t* data, std::size_t size) : input_(data, size) {
    for (std::size_t queue_id = 0; queue_id < channels_.size(); ++queue_id) connect_queue(queue_id);
  }

  void run_input() {
    while (input_.remaining_bytes() > 0) run_step(take_below(channels_.size()));
    drain_connections();
    KEEL_ASSERT(disk_.nvme_export.get_connection_count() == 0);
    for (const Channel* channel : checked_channels_) {
      for (Bytes output = channel->output; !output.empty();) {
        const ParseResult result = parse_pdu(output, format_, kDataBytesMax);
        KEEL_ASSERT(!result.error);
        output = output.subspan(std::min(result.size_bytes, output.size()));
      }
    }
  }

 private:
  std::uint32_t take_below(std::uint32_t bound) {
    return input_.ConsumeIntegralInRange<std::uint32_t>(0, bound - 1);
  }

  void connect_queue(std::uint16_t queue_id) {
    Channel& channel = *(channels_[queue_id] = &disk_.connect());
    const std::uint32_t mode = take_below(8);
    const Initialization initialization{.data_alignment = static_cast<std::uint8_t>(take_below(33)),
                                        .digests = format_.digests};
    if (mode == 7) return;
    checked_channels_.push_back(&channel);
    if (mode == 6) return write_pdu(channel, PduType::kInitializeRequest, initialization);
    if (queue_id == 0) {
      ++association_count_;
      is_host_replaced_ = take_below(8) == 7;
    }
    const std::uint16_t controller_id =
        association_count_ + (is_host_replaced_ ? kFencedControllerIdMin - 1 : 0);
    write_handshake(channel, {.queue_id = queue_id,
                              .controller_id = queue_id == 0 ? kAnyControllerId : controller_id,
                              .queue_depth = 2U << mode,
                              .host_nqn = is_host_replaced_ ? "replaced" : "host",
                              .initialization = initialization});
    if (queue_id == 0) write_command(channel, make_configuration(kEnable), {}, format_);
    for (int count = 0; count < 4; ++count) run_iteration();
  }

  void run_step(std::uint16_t queue_id) {
    Channel& channel = *channels_[queue_id];
    switch (input_.ConsumeEnum<Step>()) {
      case Step::kRawBytes: {
        const std::string bytes = input_.ConsumeRandomLengthString();
        return channel.write(std::as_bytes(std::span{bytes}));
      }
      case Step::kRawCommand: {
        Submission submission;
        input_.ConsumeData(&submission, sizeof(submission));
        return write_pdu(channel, PduType::kCommand, submission, take_data(take_below(1025)),
                         format_);
      }
      case Step::kAdminCommand:
        return write_admin_command(channel);
      case Step::kIoCommand:
        return write_io_command(channel);
      case Step::kHostData: {
        const DataHeader header{.offset_bytes = take_below(4) * kSectorBytes,
                                .length_bytes = take_below(1024) * kSectorBytes / 2};
        return write_pdu(channel, PduType::kHostData, header, take_data(header.length_bytes),
                         format_);
      }
      case Step::kLimitSocket:
        channel.receive_bytes_max = 1 + take_below(1 << 17);
        channel.output_bytes_max = channel.output.size() + take_below(1 << 17);
        return;
      case Step::kCloseSocket:
        (input_.ConsumeBool() ? channel.is_input_closed : channel.is_output_closed) = true;
        return;
      case Step::kReconnect:
        channel.is_input_closed = channel.is_output_closed = true;
        return connect_queue(queue_id);
      case Step::kChangeVolume:
        return change_volume();
      case Step::kRunIterations:
        now_ += input_.PickValueInArray<Duration>({0s, 1ms, 1min});
        for (std::uint32_t count = take_below(16); count > 0; --count) run_iteration();
        return;
    }
  }

  // The start of the data makes two SectorRanges.
  std::vector<std::byte> take_data(std::size_t size_bytes) {
    std::vector<std::byte> data(size_bytes);
    const std::array<SectorRange, 2> ranges{
        {{0, take_below(256), take_below(256)}, {0, take_below(256), take_below(2048)}}};
    std::copy_n(get_object_bytes(ranges).begin(), std::min(size_bytes, sizeof(ranges)),
                data.begin());
    return data;
  }

  void write_admin_command(Channel& channel) {
    const std::uint32_t length_bytes = 4 << take_below(13);
    Submission submission = make_admin_command(static_cast<AdminOpcode>(take_below(128)),
                                               take_below(16) | (length_bytes / 4 - 1) << 16);
    submission.dword11 = take_below(512);
    submission.dword12 = take_below(8192);
    submission.namespace_id = take_below(5);
    submission.data.length_bytes = length_bytes;
    write_command(channel, submission, {}, format_);
  }

  void write_io_command(Channel& channel) {
    const auto opcode = static_cast<IoOpcode>(take_below(10));
    const std::uint32_t first_sector = take_below(kVolumeSectorCount + 2);
    Submission submission = opcode == IoOpcode::kDatasetManagement
                                ? make_deallocation(2)
                                : make_io_command(opcode, first_sector, 1 + take_below(514));
    submission.data.length_bytes = submission.get_sector_count() * kSectorBytes;
    const bool is_in_capsule = submission.has_host_data() && input_.ConsumeBool();
    write_command(channel, submission, take_data(is_in_capsule ? submission.data.length_bytes : 0),
                  format_);
  }

  void change_volume() {
    exports::MemoryVolume& volume = disk_.volume;
    volume.is_paused = input_.ConsumeBool();
    volume.has_lease = input_.ConsumeBool();
    volume.request_count_max = take_below(8);
    volume.completion_code = input_.PickValueInArray(
        {StatusCode::kOk, StatusCode::kFenced, StatusCode::kNoSpace, StatusCode::kDetached});
    volume.resize(volume.bytes.size() + std::size_t{take_below(2)} * kBlockBytes);
    disk_.nvme_export.on_volume_change();
  }

  bool run_iteration() {
    disk_.deliver_readiness();
    const bool has_worked = scheduler_.poll(now_);
    return disk_.volume.poll(now_) || has_worked;
  }

  void drain_connections() {
    for (Channel* channel : channels_) {
      channel->is_input_closed = true;
      channel->receive_bytes_max = channel->output_bytes_max = SIZE_MAX;
    }
    disk_.volume.is_paused = false;
    disk_.volume.has_lease = true;
    disk_.volume.request_count_max = 1;
    now_ += 1ms;
    for (int iteration = 0; run_iteration(); ++iteration) KEEL_ASSERT(iteration < 10'000'000);
  }

  FuzzedDataProvider input_;
  const PduFormat format_{static_cast<std::uint8_t>(take_below(4))};
  TimePoint now_{1s};
  qos::CoreScheduler scheduler_;
  exports::Server server_{scheduler_, kOptions};
  MemoryExport disk_{server_,
                     exports::MemoryVolume{std::size_t{kVolumeSectorCount} * kSectorBytes}};
  std::uint16_t association_count_ = 0;
  bool is_host_replaced_ = false;
  std::array<Channel*, 3> channels_{};            // By queue_id.
  std::vector<const Channel*> checked_channels_;  // Those that have format_.
};

}  // namespace
}  // namespace keel::nvme

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keel::nvme::Program(data, size).run_input();
  return 0;
}
