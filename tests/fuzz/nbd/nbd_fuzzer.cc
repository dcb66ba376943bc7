// Drives one export with several connections. The input is a program of steps: raw bytes, messages
// with a valid magic number, and changes to the sockets, the volume and the time. Besides what the
// sanitizers find, it checks that the server neither spins nor keeps a connection whose client has
// gone, which is what a lost wake-up or a leaked command would cause.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <cstdint>
#include <string>

#include "unit/nbd/memory_export.h"

namespace keel::nbd {
namespace {

constexpr std::size_t kVolumeBytes = 256 << 10;

enum class Step : std::uint8_t {
  kRawBytes,
  kOption,
  kRequest,
  kExtendedRequest,
  kLimitSocket,
  kCloseSocket,
  kReconnect,
  kChangeVolume,
  kRunIterations,
  kMaxValue = kRunIterations,  // For ConsumeEnum.
};

constexpr exports::ServerOptions kOptions{.export_connection_count_max = 4,
                                          .connection_memory_bytes_max = 128 << 10,
                                          .export_memory_bytes_max = 256 << 10,
                                          .preallocated_bytes = 0};

class Program {
 public:
  Program(const std::uint8_t* data, std::size_t size) : input_(data, size) {
    for (Channel*& channel : channels_) channel = &connect_client();
  }

  void run_input() {
    while (input_.remaining_bytes() > 0) run_step(channels_[take_below(channels_.size())]);
    drain_connections();
    KEEL_ASSERT(disk_.nbd_export.get_connection_count() == 0);
  }

 private:
  std::uint32_t take_below(std::uint32_t bound) {
    return input_.ConsumeIntegralInRange<std::uint32_t>(0, bound - 1);
  }

  Channel& connect_client() {
    Channel& channel = disk_.clients.connect();
    const std::uint32_t mode = take_below(5);
    if (mode == 1) write_client_flags(channel);
    if (mode > 1)
      write_handshake(channel, /*has_extensions=*/mode > 2,
                      mode == 4 ? Option::kExtendedHeaders : Option::kStructuredReply);
    return channel;
  }

  void run_step(Channel*& channel) {
    switch (input_.ConsumeEnum<Step>()) {
      case Step::kRawBytes: {
        const std::string bytes = input_.ConsumeRandomLengthString();
        return channel->write(std::as_bytes(std::span{bytes}));
      }
      case Step::kOption: {
        const Option option{take_below(12)};
        return write_option(*channel, option, input_.ConsumeRandomLengthString());
      }
      case Step::kRequest:
        return write_request<RequestHeader>(*channel);
      case Step::kExtendedRequest:
        return write_request<ExtendedRequestHeader>(*channel);
      case Step::kLimitSocket:
        channel->receive_bytes_max = 1 + take_below(1 << 17);
        channel->output_bytes_max = channel->output.size() + take_below(1 << 17);
        return;
      case Step::kCloseSocket:
        (input_.ConsumeBool() ? channel->is_input_closed : channel->is_output_closed) = true;
        return;
      case Step::kReconnect:
        channel->is_input_closed = channel->is_output_closed = true;
        channel = &connect_client();
        return;
      case Step::kChangeVolume:
        disk_.volume.is_paused = input_.ConsumeBool();
        disk_.volume.request_count_max = take_below(8);
        disk_.volume.completion_code = input_.PickValueInArray(
            {StatusCode::kOk, StatusCode::kFenced, StatusCode::kNoSpace, StatusCode::kDetached});
        return;
      case Step::kRunIterations:
        now_ += input_.PickValueInArray<Duration>({0s, 1ms, 1min});
        for (std::uint32_t count = take_below(16); count > 0; --count) run_iteration();
        return;
    }
  }

  template <typename Header>
  void write_request(Channel& channel) {
    const Header header{.flags = take_below(64),
                        .type = take_below(9),
                        .offset_bytes = take_below(kVolumeBytes + 2),
                        .length_bytes = take_below(kVolumeBytes + 2)};
    channel.write_object(header);
    if (header.get_type() == CommandType::kWrite) {
      channel.input.resize(channel.input.size() + header.length_bytes);
    }
  }

  bool run_iteration() {
    disk_.clients.deliver_readiness();
    const bool has_worked = scheduler_.poll(now_);
    return disk_.volume.poll(now_) || has_worked;
  }

  void drain_connections() {
    for (Channel* channel : channels_) {
      channel->is_input_closed = true;
      channel->receive_bytes_max = channel->output_bytes_max = SIZE_MAX;
    }
    disk_.volume.is_paused = false;
    disk_.volume.request_count_max = 1;
    now_ += 1ms;
    for (int iteration = 0; run_iteration(); ++iteration) KEEL_ASSERT(iteration < 10'000'000);
  }

  FuzzedDataProvider input_;
  TimePoint now_{1s};
  qos::CoreScheduler scheduler_;
  exports::Server server_{scheduler_, kOptions};
  MemoryExport disk_{server_, kVolumeBytes};
  std::array<Channel*, 3> channels_{};
};

}  // namespace
}  // namespace keel::nbd

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keel::nbd::Program(data, size).run_input();
  return 0;
}
