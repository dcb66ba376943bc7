// A well-behaved volume and a bulk writer on one client core, on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

// Makes a simulated core poll as a pinned one does.
class SpinningPoller final : public io::Poller {
 public:
  explicit SpinningPoller(simulation::Process& process) { process.add_poller(*this); }

 private:
  bool poll(TimePoint now) override {
    deadline_ = now + 10us;
    return false;
  }
  TimePoint get_next_deadline() const override { return deadline_; }

  TimePoint deadline_;
};

class IsolationTest : public testing::Test, private client::VolumeObserver {
 protected:
  static constexpr int kWriteCount = 200;

  IsolationTest() {
    process_.add_poller(interface_);
    process_.add_poller(*engine_);
  }

  // The aggressor's p99 budget exceeds the victim's by `extra_budget`.
  void attach_volumes(const qos::Settings& victim_settings, Duration extra_budget = {}) {
    wire::Lease lease = TestCluster::make_lease(1, {.reservation_iops = 250});
    wire::StripeGrant& grant = lease.stripes.front();
    grant.p99_budget_us += extra_budget / 1us;
    lease.volume_id = grant.capability.volume_id = VolumeId{2};
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      grant.capability.members[slot].member_id = MemberId{100 + slot};
    }
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
    aggressor_ = engine_->attach(lease, {}, *this);
    victim_ = engine_->attach(TestCluster::make_lease(1, victim_settings), {}, *this);
    wait_for(submit(*victim_, Operation::kWrite, kBlockBytes));
    cluster_.loop.run_for(100ms);
  }

  TestRequest& submit(client::AttachedVolume& volume, Operation operation, std::size_t length_bytes,
                      int fill = 0) {
    TestRequest& request = requests_.emplace_back();
    request.loop = &cluster_.loop;
    request.operation = operation;
    request.length_bytes = length_bytes;
    request.bytes.assign(length_bytes, static_cast<std::byte>(fill));
    request.data = request.bytes.data();
    EXPECT_TRUE(volume.submit(request).is_ok());
    return request;
  }

  const TestRequest& wait_for(const TestRequest& request) {
    cluster_.loop.run_until([&] { return request.code.has_value(); }, 10s);
    EXPECT_EQ(request.code, StatusCode::kOk);
    return request;
  }

  void remove_outliers() {
    cluster_.network.set_options({.latency = {.outlier_probability = 0}});
    for (std::uint32_t index = 0; index < 3; ++index)
      cluster_.get_node(index).device.set_options({.latency = {.outlier_probability = 0}});
  }

  Duration measure_read() {
    const TimePoint start = cluster_.loop.get_time();
    const Duration latency =
        wait_for(submit(*victim_, Operation::kRead, kBlockBytes)).completion_time - start;
    cluster_.loop.run_for(200us);
    return latency;
  }

  // Returns the victim's mean read latency while the aggressor overwrites one chunk.
  Duration measure_reads_beside_writes() {
    measure_read();
    for (int fill = 1; fill <= kWriteCount; ++fill)
      submit(*aggressor_, Operation::kWrite, kChunkBytes, fill);
    const TestRequest& last_write = requests_.back();
    Duration sum{};
    int read_count = 0;
    for (; !last_write.code; ++read_count) sum += measure_read();
    return sum / std::max(read_count, 1);
  }

  std::uint64_t count_connections() {
    return cluster_.get_node(0).shard->get_statistics().connection_count;
  }

  void on_activity(const VolumeActivity& /*activity*/) override {}
  void on_volume_change() override {}

  TestCluster cluster_;
  simulation::Process process_{cluster_.loop};
  simulation::NetworkInterface interface_{cluster_.network, kClientHost};
  std::unique_ptr<client::Engine> engine_ =
      client::create_engine(interface_, {.preallocated_bytes = 0});
  std::deque<TestRequest> requests_;
  std::unique_ptr<client::AttachedVolume> aggressor_;
  std::unique_ptr<client::AttachedVolume> victim_;
};

TEST_F(IsolationTest, BulkWritesBesideConformingReadsCauseNoFailoverOrReordering) {
  attach_volumes({.reservation_iops = 8000});
  measure_reads_beside_writes();

  for (int count = 0; count < 30; ++count) {
    const TestRequest& read = wait_for(submit(*aggressor_, Operation::kRead, kBlockBytes));
    EXPECT_EQ(read.bytes.front(), std::byte{kWriteCount});
    cluster_.loop.run_for(200ms);
  }
  EXPECT_EQ(count_connections(), 1);
  EXPECT_EQ(aggressor_->get_statistics().failover_count, 0);
}

TEST_F(IsolationTest, LostWriteOfALowerTierDoesNotDelayATighterOne) {
  remove_outliers();
  attach_volumes({.reservation_iops = 8000}, /*extra_budget=*/4ms);
  cluster_.loop.run_for(1s);
  // The victim's writes have one block, and those of the aggressor two.
  cluster_.network.set_packet_filter(
      [](const simulation::Packet& packet) { return packet.bytes.size() < 2 * kBlockBytes; });
  const TestRequest& lost_write = submit(*aggressor_, Operation::kWrite, 2 * kBlockBytes, 9);
  cluster_.loop.run_for(50us);
  const TimePoint start = cluster_.loop.get_time();
  const TestRequest& write = wait_for(submit(*victim_, Operation::kWrite, kBlockBytes));
  EXPECT_LT((write.completion_time - start) / 1us, 600);
  EXPECT_FALSE(lost_write.code);

  cluster_.network.set_packet_filter({});
  wait_for(lost_write);
  EXPECT_EQ(wait_for(submit(*aggressor_, Operation::kRead, kBlockBytes)).bytes.front(),
            std::byte{9});
  EXPECT_EQ(aggressor_->get_statistics().failover_count, 0);
}

TEST_F(IsolationTest, VolumeWithinItsReservationKeepsItsLatency) {
  remove_outliers();  // They would decide the means.
  attach_volumes({.reservation_iops = 8000});
  Duration alone{};
  for (int count = 0; count < 50; ++count) alone += measure_read() / 50;
  EXPECT_LT(measure_reads_beside_writes() / 1us, 1.5 * alone / 1us);
}

TEST_F(IsolationTest, BulkWritesFillASlowLinkWithoutAQueue) {
  constexpr std::uint64_t kLinkBytesPerSecond = 250'000'000;
  attach_volumes({.reservation_iops = 8000});
  std::deque<SpinningPoller> pollers;
  pollers.emplace_back(process_);
  for (const std::uint32_t index : {0, 1}) pollers.emplace_back(cluster_.get_node(index).process);
  cluster_.network.set_options({.link_bytes_per_second = kLinkBytesPerSecond});
  measure_reads_beside_writes();

  const TimePoint start = cluster_.loop.get_time();
  EXPECT_LT(measure_reads_beside_writes() / 1us, 1000);  // The credit windows hold 4,200 µs.
  const Duration transfer_time = Duration{1s} * 2 * kWriteCount * kChunkBytes / kLinkBytesPerSecond;
  EXPECT_GT(1.0 * transfer_time / (cluster_.loop.get_time() - start), 0.5);
}

}  // namespace
}  // namespace keel::data_plane_test
