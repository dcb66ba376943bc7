#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "unit/nvme/memory_export.h"

namespace keel::nvme {

// The host's end of a Channel. It is always reported as readable and writable.
class HostSocket : public io::Socket, public ListNode<> {
 public:
  explicit HostSocket(Channel& channel) : channel_(channel) {}
  ~HostSocket() override { channel_.is_input_closed = channel_.is_output_closed = true; }

  void set_observer(io::SocketObserver& observer) override { observer_ = &observer; }
  void set_read_interest(bool /*is_enabled*/) override {}

  io::TransferResult receive(MutableBytes destination) override {
    std::vector<std::byte>& output = channel_.output;
    if (output.empty()) return {.is_closed = channel_.is_server_closed()};
    const std::size_t byte_count = std::min(destination.size(), output.size());
    std::copy_n(output.begin(), byte_count, destination.begin());
    output.erase(output.begin(), output.begin() + static_cast<std::ptrdiff_t>(byte_count));
    return {byte_count};
  }

  io::TransferResult send(Bytes source) override {
    channel_.write(source);
    return {source.size()};
  }

  void deliver_readiness() {
    if (!channel_.output.empty() || channel_.is_server_closed()) observer_->on_readable();
  }

 private:
  Channel& channel_;
  io::SocketObserver* observer_ = nullptr;
};

// A command of a test, and its result.
struct TestCommand {
  std::vector<std::byte> data;
  std::optional<Completion> completion;

  std::optional<CommandStatus> get_status() const {
    return completion ? std::optional{completion->get_status()} : std::nullopt;
  }
};

// Drives an export and its hosts over memory sockets, on simulated time.
class ExportFixture : public testing::Test, protected InitiatorNetwork {
 protected:
  static constexpr std::size_t kVolumeBytes = 4 << 20;
  static constexpr exports::ServerOptions kOptions{.export_connection_count_max = 24,
                                                   .connection_memory_bytes_max = 1 << 20,
                                                   .export_memory_bytes_max = 2 << 20,
                                                   .shared_memory_bytes = 4 << 20,
                                                   .preallocated_bytes = 0};

  explicit ExportFixture(exports::MemoryVolume volume = exports::MemoryVolume{kVolumeBytes})
      : disk_(server_, std::move(volume)) {}

  std::unique_ptr<io::Socket> connect() override {
    auto socket = std::make_unique<HostSocket>(*channels_.emplace_back(&disk_.connect()));
    host_sockets_.push_back(*socket);
    return socket;
  }

  void wait_for_sockets() override {
    if (++wait_count_ > 1'000'000) throw std::runtime_error("the export does not answer");
    run_export();
  }

  bool run_export() {
    disk_.deliver_readiness();
    bool has_worked = scheduler_.poll(now_);
    has_worked |= volume_.poll(now_);
    for (HostSocket& socket : host_sockets_) socket.deliver_readiness();
    return has_worked;
  }

  // Also fails if the export spins while it cannot make progress.
  void run_until_idle() {
    for (int iteration = 0, idle_count = 0; idle_count < 3; ++iteration) {
      ASSERT_LT(iteration, 1'000'000);
      const std::size_t old_byte_count = count_channel_bytes();
      InitiatorQueue::ReadyList queues;
      queues.swap(ready_queues_);
      while (!queues.empty()) queues.front().poll();
      const bool has_transferred = count_channel_bytes() != old_byte_count;
      idle_count = run_export() || has_transferred ? 0 : idle_count + 1;
    }
  }

  void advance_time(Duration duration) {
    now_ += duration;
    run_until_idle();
  }

  // The host's channels are appended to channels_, starting with that of its admin queue.
  Initiator& connect_host(InitiatorOptions options = {}) {
    if (options.host_nqn.empty()) options.host_nqn = "host";
    InitiatorNetwork& network = *this;
    return hosts_.emplace_back(network, ready_queues_, options);
  }

  TestCommand& start_command(Initiator& host, std::uint16_t queue_id, const Submission& submission,
                             std::vector<std::byte> data = {}) {
    TestCommand& command = commands_.emplace_back(TestCommand{std::move(data)});
    host.get_queues().at(queue_id).submit(
        submission, command.data,
        [&command](const Completion& completion) { command.completion = completion; });
    return command;
  }

  TestCommand& run_command(Initiator& host, std::uint16_t queue_id, const Submission& submission,
                           std::vector<std::byte> data = {}) {
    TestCommand& command = start_command(host, queue_id, submission, std::move(data));
    run_until_idle();
    return command;
  }

  static std::vector<std::byte> make_sectors(std::uint32_t sector_count, int value = 0) {
    return std::vector<std::byte>(std::size_t{sector_count} * kSectorBytes, std::byte(value));
  }

  TestCommand& start_write(Initiator& host, std::uint64_t first_sector, std::uint32_t sector_count,
                           int value, std::uint16_t queue_id = 1) {
    return start_command(host, queue_id,
                         make_io_command(IoOpcode::kWrite, first_sector, sector_count),
                         make_sectors(sector_count, value));
  }

  TestCommand& start_read(Initiator& host, std::uint64_t first_sector, std::uint32_t sector_count) {
    return start_command(host, 1, make_io_command(IoOpcode::kRead, first_sector, sector_count),
                         make_sectors(sector_count, 0xee));
  }

  int get_first_byte(std::uint64_t sector) const {
    return std::to_integer<int>(volume_.bytes[sector * kSectorBytes]);
  }

  TimePoint now_{1s};
  qos::CoreScheduler scheduler_;
  exports::Server server_{scheduler_, kOptions};
  MemoryExport disk_;
  exports::MemoryVolume& volume_ = disk_.volume;
  std::vector<Channel*> channels_;
  std::deque<TestCommand> commands_;

 private:
  std::size_t count_channel_bytes() const {
    std::size_t byte_count = 0;
    for (const Channel* channel : channels_)
      byte_count += channel->input.size() - channel->output.size();
    return byte_count;
  }

  int wait_count_ = 0;
  IntrusiveList<HostSocket> host_sockets_;
  InitiatorQueue::ReadyList ready_queues_;
  std::deque<Initiator> hosts_;
};

}  // namespace keel::nvme
