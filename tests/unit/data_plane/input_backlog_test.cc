#include <gtest/gtest.h>

#include <algorithm>

#include "transport/connection.h"

namespace keel::transport {
namespace {

// Receives what it has sent.
class LoopbackSocket final : public io::Socket {
 public:
  void set_observer(io::SocketObserver& new_observer) override { observer = &new_observer; }
  void set_read_interest(bool /*is_enabled*/) override {}
  io::TransferResult receive(MutableBytes destination) override {
    const std::size_t byte_count = std::min(destination.size(), bytes_.size());
    std::copy_n(bytes_.begin(), byte_count, destination.begin());
    bytes_.erase(bytes_.begin(), bytes_.begin() + byte_count);
    return {byte_count};
  }
  io::TransferResult send(Bytes source) override {
    bytes_.insert(bytes_.end(), source.begin(), source.end());
    return {source.size()};
  }

  io::SocketObserver* observer = nullptr;

 private:
  std::vector<std::byte> bytes_;
};

class SinkConnection final : public Connection {
 public:
  using Connection::attach_socket;
  using Connection::Connection;

 private:
  bool on_frame(const wire::Frame& /*frame*/) override { return true; }
  void on_disconnect() override {}
};

class InputBacklogTest : public testing::Test {
 protected:
  InputBacklogTest() {
    auto socket = std::make_unique<LoopbackSocket>();
    socket_ = socket.get();
    connection_->attach_socket(std::move(socket));
    for (std::size_t bytes = 0; bytes < (1 << 20); bytes += sizeof(wire::FrameHeader)) {
      connection_->send({.type = wire::MessageType::kPing});
    }
    while (set_.flush({}) || set_.flush_priority({}) > 0) {
    }
  }

  void run_receive_steps(int step_count) {
    for (int index = 0; index < step_count; ++index) {
      socket_->observer->on_readable();
      set_.receive_step({});
    }
  }

  ConnectionSet set_;
  std::unique_ptr<SinkConnection> connection_ = std::make_unique<SinkConnection>(set_, SIZE_MAX);
  LoopbackSocket* socket_ = nullptr;
};

TEST_F(InputBacklogTest, AgesUntilTheSocketIsEmpty) {
  run_receive_steps(2);
  EXPECT_EQ(set_.get_input_age(TimePoint{400us}), 400us);
  EXPECT_EQ(set_.get_input_age(TimePoint{1ms}), 1ms);
  run_receive_steps(20);
  EXPECT_EQ(set_.get_input_age(TimePoint{1ms}), 0ms);
}

TEST_F(InputBacklogTest, EndsWithItsConnection) {
  run_receive_steps(2);
  connection_.reset();
  EXPECT_EQ(set_.get_input_age(TimePoint{1ms}), 0ms);
}

}  // namespace
}  // namespace keel::transport
