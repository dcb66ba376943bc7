#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "common/base/buffer_pool.h"
#include "simulation/world/event_loop.h"
#include "simulation/world/simulated_device.h"
#include "simulation/world/simulated_network.h"

namespace keel::simulation {
namespace {

constexpr std::byte kNewByte{0x5a};

std::size_t count_new_bytes(const DiskImage& image) {
  std::array<std::byte, kBlockBytes> block;
  image.read_block(0, block);
  return std::ranges::count(block, kNewByte);
}

class DeviceTest : public testing::Test, public io::DeviceRequest {
 protected:
  DeviceTest() {
    process_.add_poller(device_);
    std::ranges::fill(segment_, kNewByte);
    is_write = true;
    segments = {&segment_, 1};
  }
  void on_completion(bool is_success) override { results_.push_back(is_success); }
  void transfer_block(bool is_writing) {
    is_write = is_writing;
    device_.submit(*this);
    loop_.run_for(1s);
  }

  EventLoop loop_{1};
  Process process_{loop_};
  DiskImage image_{kChunkBytes, 4 * kChunkBytes};
  SimulatedDevice device_{image_, 1};
  BufferPool pool_;
  Buffer buffer_ = pool_.allocate(1);
  MutableBytes segment_ = buffer_.get_bytes();
  std::vector<bool> results_;
};

TEST_F(DeviceTest, CompletedWriteSurvivesPowerLossButIsNotInEarlierSnapshot) {
  const DiskImage snapshot = image_;
  transfer_block(true);
  device_.lose_power();
  EXPECT_EQ(count_new_bytes(image_), kBlockBytes);
  EXPECT_EQ(count_new_bytes(snapshot), 0);
}

TEST_F(DeviceTest, IncompleteWriteIsLostTornOrIntact) {
  device_.submit(*this);
  Random random{1};
  std::set<std::size_t> outcomes;
  for (int draw_index = 0; draw_index < 100; ++draw_index) {
    outcomes.insert(count_new_bytes(device_.draw_crash_image(random)));
  }
  EXPECT_TRUE(outcomes.contains(0) && outcomes.contains(kBlockBytes));
  EXPECT_GT(outcomes.size(), 2);
}

TEST_F(DeviceTest, UnreadableBlockRecoversWhenOverwritten) {
  image_.mark_unreadable(0);
  transfer_block(false);
  transfer_block(true);
  transfer_block(false);
  EXPECT_EQ(results_, (std::vector{false, true, true}));
}

TEST_F(DeviceTest, GrowsToItsLimitUnlessHung) {
  device_.request_size(8 * kChunkBytes);
  device_.set_hung(true);
  loop_.run_for(1s);
  EXPECT_EQ(device_.get_size_bytes(), kChunkBytes);
  device_.set_hung(false);
  loop_.run_for(1s);
  EXPECT_EQ(device_.get_size_bytes(), 4 * kChunkBytes);
}

class DeadlinePoller : public io::Poller {
 public:
  bool poll(TimePoint now) override {
    if (now >= deadline) deadline = kNever;
    return true;
  }
  TimePoint get_next_deadline() const override { return deadline; }

  TimePoint deadline = kNever;
};

TEST(EventLoopTest, PollsOnceAtTheDeadlineOfADriftingClock) {
  EventLoop loop{1};
  Process process{loop, {.offset = 5s, .drift_ppm = -1000}};
  DeadlinePoller poller;
  process.add_poller(poller);
  poller.deadline = process.get_local_time() + 999ms;
  ASSERT_TRUE(loop.run_until([&] { return poller.deadline == kNever; }, 2s));
  EXPECT_LT(std::chrono::abs(loop.get_elapsed_time() - 1s), 1us);
  loop.run_for(1s);
  EXPECT_EQ(process.get_iteration_count(), 1);
}

class NetworkTest : public testing::Test {
 protected:
  static constexpr HostId kClient{1};
  static constexpr HostId kServer{2};
  static constexpr std::size_t kBufferBytes = 1000;

  NetworkTest() {
    loop_.run_for(1s);
    server_socket_ = listener_->accept();
  }
  io::TransferResult receive_after_delay(io::Socket& socket) {
    loop_.run_for(1s);
    return socket.receive(bytes_);
  }

  EventLoop loop_{1};
  SimulatedNetwork network_{loop_, 1, {.buffer_bytes = kBufferBytes, .split_probability = 0}};
  NetworkInterface client_{network_, kClient};
  NetworkInterface server_{network_, kServer};
  std::unique_ptr<io::Listener> listener_ = server_.listen(1);
  std::unique_ptr<io::Socket> client_socket_ =
      client_.connect(SimulatedNetwork::get_endpoint(kServer, 1));
  std::unique_ptr<io::Socket> server_socket_;
  std::vector<std::byte> bytes_ = std::vector<std::byte>(2 * kBufferBytes);
};

TEST_F(NetworkTest, PartitionDelaysBoundedStreamInOneDirection) {
  network_.block_link(kClient, kServer);
  EXPECT_EQ(client_socket_->send(bytes_).byte_count, kBufferBytes);
  EXPECT_EQ(server_socket_->send(bytes_).byte_count, kBufferBytes);
  EXPECT_EQ(receive_after_delay(*server_socket_).byte_count, 0);
  EXPECT_EQ(receive_after_delay(*client_socket_).byte_count, kBufferBytes);
  client_socket_.reset();
  network_.unblock_link(kClient, kServer);
  EXPECT_EQ(receive_after_delay(*server_socket_).byte_count, kBufferBytes);
  EXPECT_TRUE(receive_after_delay(*server_socket_).is_closed);
}

TEST_F(NetworkTest, RefusesConnectionWithoutListener) {
  const auto socket = client_.connect(SimulatedNetwork::get_endpoint(kServer, 2));
  EXPECT_TRUE(receive_after_delay(*socket).is_closed);
}

TEST_F(NetworkTest, PowerLossIsSilentUntilASegmentReachesTheRestartedHost) {
  network_.power_off(kServer);
  server_socket_.reset();
  network_.power_on(kServer);
  EXPECT_FALSE(receive_after_delay(*client_socket_).is_closed);
  client_socket_->send(bytes_);
  EXPECT_TRUE(receive_after_delay(*client_socket_).is_closed);
}

}  // namespace
}  // namespace keel::simulation
