#include "data_plane/transport/connection.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace keel::transport {
namespace {

using qos::CoreScheduler;
using qos::Priority;

constexpr TimePoint kStart{1s};
constexpr std::size_t kFrameBytes = sizeof(wire::FrameHeader);
constexpr Duration kBusyDelay = 2 * CoreScheduler::kBatchDelay;

// Receives what it has sent.
struct LoopbackSocket final : io::Socket {
  void set_observer(io::SocketObserver& new_observer) override { observer = &new_observer; }
  void set_read_interest(bool /*is_enabled*/) override {}
  io::TransferResult receive(MutableBytes destination) override {
    const std::size_t byte_count = std::min(destination.size(), bytes.size());
    std::copy_n(bytes.begin(), byte_count, destination.begin());
    bytes.erase(bytes.begin(), bytes.begin() + byte_count);
    return {byte_count};
  }
  io::TransferResult send(Bytes source) override {
    bytes.insert(bytes.end(), source.begin(), source.end());
    return {source.size()};
  }

  io::SocketObserver* observer = nullptr;
  std::vector<std::byte> bytes;
};

class SinkConnection final : public Connection {
 public:
  using Connection::attach_socket;
  using Connection::Connection;
  using Connection::disconnect;
  using Connection::get_input_age;

 private:
  bool on_frame(const wire::Frame& /*frame*/) override { return true; }
  void on_disconnect() override {}
};

class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    auto socket = std::make_unique<LoopbackSocket>();
    socket_ = socket.get();
    connection_.attach_socket(std::move(socket));
    scheduler_.poll(kStart);
  }

  void send_frames(std::size_t frame_count, std::uint16_t slack_us = 0,
                   Priority priority = Priority::kBulk) {
    for (std::size_t index = 0; index < frame_count; ++index)
      connection_.send({.type = wire::MessageType::kRead, .slack_us = slack_us}, {}, {}, priority);
  }

  // Polls at kStart + `elapsed_time`, and returns how many bytes the socket then holds.
  std::size_t count_sent_bytes(Duration elapsed_time) {
    for (int iteration = 0; iteration < 100; ++iteration) scheduler_.poll(kStart + elapsed_time);
    return socket_->bytes.size();
  }

  void run_receive_steps(int step_count, Duration elapsed_time) {
    for (int index = 0; index < step_count; ++index) {
      socket_->observer->on_readable();
      scheduler_.poll(kStart + elapsed_time);
    }
  }

  void start_input_backlog() {
    send_frames((1 << 20) / kFrameBytes);
    count_sent_bytes(0us);
    run_receive_steps(2, 0us);
  }

  void set_core_busy() { scheduler_.schedule(other_job_, Priority::kBulk); }

  CoreScheduler scheduler_;
  ConnectionContext context_{scheduler_};
  SinkConnection connection_{context_, SIZE_MAX};
  LoopbackSocket* socket_ = nullptr;
  qos::Job other_job_{[this] {
    set_core_busy();
    return CoreScheduler::kStepCost;
  }};
};

TEST_F(ConnectionTest, InputAgesUntilTheSocketIsEmpty) {
  start_input_backlog();
  run_receive_steps(1, 400us);
  EXPECT_EQ(connection_.get_input_age(), 400us);
  run_receive_steps(100, 1ms);
  EXPECT_EQ(connection_.get_input_age(), 0ms);
}

TEST_F(ConnectionTest, PacketOfSmallFramesTakesSeveralStepsAfterOneNotification) {
  send_frames(400);
  count_sent_bytes(0us);
  scheduler_.request_short_steps();
  run_receive_steps(1, 0us);
  EXPECT_EQ(connection_.get_received_frame_count(), 64);
  send_frames(1, 0, qos::get_tier_priority(1ms));  // It arrives behind the buffered frames.
  EXPECT_EQ(count_sent_bytes(0us), 0);
  EXPECT_EQ(connection_.get_received_frame_count(), 401);
}

TEST_F(ConnectionTest, DisconnectResetsTheInputAge) {
  start_input_backlog();
  connection_.disconnect();
  scheduler_.poll(kStart + 1ms);
  EXPECT_EQ(connection_.get_input_age(), 0ms);
}

TEST_F(ConnectionTest, LaterFramesDoNotPostponeTheDeadlineOfABusyCore) {
  set_core_busy();
  send_frames(1);
  EXPECT_EQ(count_sent_bytes(kBusyDelay - 1ns), 0);
  send_frames(1);
  EXPECT_EQ(count_sent_bytes(kBusyDelay - 1ns), 0);
  EXPECT_EQ(count_sent_bytes(kBusyDelay), 2 * kFrameBytes);
}

TEST_F(ConnectionTest, BatchWaitsForTheLeastSlackOfItsFrames) {
  send_frames(1, /*slack_us=*/60'000);
  EXPECT_EQ(count_sent_bytes(Connection::kSlackMax - 1ns), 0);
  EXPECT_EQ(count_sent_bytes(Connection::kSlackMax), kFrameBytes);
  send_frames(1, /*slack_us=*/60'000);
  send_frames(1);
  EXPECT_EQ(count_sent_bytes(Connection::kSlackMax), 3 * kFrameBytes);
}

TEST_F(ConnectionTest, FramesWithSlackHaveNoFrameLimit) {
  send_frames(60, /*slack_us=*/50);
  EXPECT_EQ(count_sent_bytes(49us), 0);
  EXPECT_EQ(count_sent_bytes(50us), 60 * kFrameBytes);
}

TEST_F(ConnectionTest, BatchIsDueAtTheFrameLimit) {
  set_core_busy();
  send_frames(29);
  EXPECT_EQ(count_sent_bytes(0us), 0);
  send_frames(1);
  EXPECT_EQ(count_sent_bytes(0us), 30 * kFrameBytes);
}

TEST_F(ConnectionTest, SendsWholePacketsAndKeepsADeadlineForTheRest) {
  constexpr std::size_t kFrameCount = 2 * Connection::kPacketBytes / kFrameBytes + 1;
  set_core_busy();
  send_frames(kFrameCount);
  EXPECT_EQ(count_sent_bytes(0us), 2 * Connection::kPacketBytes);
  EXPECT_EQ(count_sent_bytes(kBusyDelay), kFrameCount * kFrameBytes);
}

TEST_F(ConnectionTest, BatchStaysUrgentUntilItsUrgentFrameIsSent) {
  constexpr std::size_t kFrameCount = 5 * Connection::kPacketBytes / kFrameBytes + 1;
  set_core_busy();
  send_frames(kFrameCount - 1);
  send_frames(1, /*slack_us=*/0, Priority::kHighest);
  EXPECT_EQ(count_sent_bytes(0us), kFrameCount * kFrameBytes);
  send_frames(1);
  EXPECT_EQ(count_sent_bytes(0us), kFrameCount * kFrameBytes);
}

}  // namespace
}  // namespace keel::transport
