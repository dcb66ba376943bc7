// Volumes whose stripes run on other cores than their own. The simulator covers their faults.

#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "data_plane/client/core_group.h"
#include "unit/data_plane/busiest_second.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kCoreCount = 5;
constexpr std::uint32_t kStripeCount = 15;

// A core on which each poll with work takes `poll_time`.
class TimedCore final : private io::Poller {
 public:
  TimedCore(TestCluster& cluster, client::CoreGroup& group, std::uint32_t core_index)
      : process_(cluster.loop),
        interface_(cluster.network, kClientHost),
        engine_(client::create_engine(interface_, {.random_seed = core_index,
                                                   .preallocated_bytes = 0,
                                                   .core_group = &group,
                                                   .core_index = core_index,
                                                   .wake = [this] { handle_wake(); }})) {
    process_.add_poller(*this);
  }

  client::Engine& get_engine() const { return *engine_; }

  // Stops the core until its `wake_count`th wake-up, which polls it at once.
  void pause_until_wake(int wake_count) {
    process_.set_paused(true);
    remaining_wake_count_ = wake_count;
  }
  bool is_paused() const { return process_.is_paused(); }

  Duration poll_time = 20us;

 private:
  void handle_wake() {
    if (!is_paused() || --remaining_wake_count_ > 0) return;
    process_.set_paused(false);
    poll(process_.get_local_time());
  }
  bool poll(TimePoint now) override {
    interface_.poll(now);
    busy_end_ = engine_->poll(now) ? std::optional{now + poll_time} : std::nullopt;
    return busy_end_.has_value();
  }
  TimePoint get_next_deadline() const override {
    return busy_end_.value_or(
        std::min(interface_.get_next_deadline(), engine_->get_next_deadline()));
  }

  simulation::Process process_;
  simulation::NetworkInterface interface_;
  std::unique_ptr<client::Engine> engine_;
  std::optional<TimePoint> busy_end_;
  int remaining_wake_count_ = 0;
};

// A volume with a closed loop of reads.
class ReadingVolume final : private client::VolumeObserver {
 public:
  ReadingVolume(TestCluster& cluster, TimedCore& core, VolumeId volume_id,
                const qos::Settings& settings)
      : loop_(cluster.loop),
        volume_(core.get_engine().attach(
            TestCluster::make_lease(kStripeCount, settings, LeaseEpoch{1}, volume_id), {}, *this)) {
    EXPECT_TRUE(loop_.run_until(
        [&] { return volume_->get_state() == client::VolumeState::kAttached; }, 10s));
  }

  client::AttachedVolume& get_volume() const { return *volume_; }
  std::uint32_t get_helper_count() const { return volume_->get_statistics().helper_count; }

  void set_depth(std::size_t depth) {
    depth_ = depth;
    while (outstanding_count_ < depth_) submit_read(reads_.emplace_back(*this));
  }

  std::optional<std::uint32_t> hot_stripe_index;
  std::vector<TimePoint> completion_times;

 private:
  struct Read final : Request {
    explicit Read(ReadingVolume& volume) : owner(volume) {}
    void on_completion(Status status) override {
      EXPECT_TRUE(status.is_ok());
      owner.completion_times.push_back(owner.loop_.get_time());
      if (--owner.outstanding_count_ < owner.depth_) owner.submit_read(*this);
    }

    ReadingVolume& owner;
  };

  void submit_read(Read& read) {
    read.offset_bytes = hot_stripe_index.value_or(read_count_++ % kStripeCount) * kChunkBytes;
    read.length_bytes = kBlockBytes;
    read.data = block_.data();
    ++outstanding_count_;
    ASSERT_TRUE(volume_->submit(read).is_ok());
  }
  void on_volume_change() override {}

  simulation::EventLoop& loop_;
  std::array<std::byte, kBlockBytes> block_{};
  std::deque<Read> reads_;
  std::size_t depth_ = 0;
  std::size_t outstanding_count_ = 0;
  std::uint64_t read_count_ = 0;
  std::unique_ptr<client::AttachedVolume> volume_;
};

class SeveralCoresTest : public testing::Test {
 protected:
  SeveralCoresTest() {
    while (cores_.size() < kCoreCount) cores_.emplace_back(cluster_, group_, cores_.size());
  }

  ReadingVolume& attach_volume(std::uint32_t home_index, const qos::Settings& settings = {}) {
    return volumes_.emplace_back(cluster_, cores_[home_index], VolumeId{volumes_.size() + 1},
                                 settings);
  }
  void book_helpers(ReadingVolume& volume, const std::vector<std::uint32_t>& core_indexes) {
    volume.get_volume().set_booked_helpers(core_indexes);
    ASSERT_TRUE(wait_for_helpers(volume, core_indexes.size()));
  }
  bool wait_for_helpers(const ReadingVolume& volume, std::size_t helper_count) {
    for (int count = 0; count < 100 && volume.get_helper_count() != helper_count; ++count)
      cluster_.loop.run_for(10ms);
    return volume.get_helper_count() == helper_count;
  }
  double measure_iops(ReadingVolume& volume, Duration duration) {
    volume.completion_times.clear();
    cluster_.loop.run_for(duration);
    return static_cast<double>(volume.completion_times.size()) / (duration / 1.0s);
  }
  // The helpers then complete about 20,000 reads a second each.
  void slow_helpers() {
    for (std::uint32_t index = 1; index < kCoreCount; ++index) cores_[index].poll_time = 500us;
  }

  TestCluster cluster_;
  client::CoreGroup group_{kCoreCount, client::CoreGroup::Threading::kSingleThread};
  std::deque<TimedCore> cores_;
  std::list<ReadingVolume> volumes_;
};

TEST_F(SeveralCoresTest, VolumeGainsAndLosesCoresWithItsLoad) {
  ReadingVolume& volume = attach_volume(0);
  volume.set_depth(1);
  cluster_.loop.run_for(100ms);
  EXPECT_EQ(volume.get_helper_count(), 0);
  volume.set_depth(256);
  EXPECT_TRUE(wait_for_helpers(volume, kCoreCount - 1));
  volume.set_depth(1);
  EXPECT_TRUE(wait_for_helpers(volume, 0));
  EXPECT_EQ(volume.get_volume().get_statistics().failover_count, 0);
}

TEST_F(SeveralCoresTest, HomeRunsStripesOnlyWhileItHasTimeForThem) {
  const auto count_home_packets = [&] {
    cluster_.loop.run_for(400ms);
    const rpc::Statistics& statistics = cores_[0].get_engine().get_network_statistics();
    const std::uint64_t previous_count = statistics.sent_packet_count;
    cluster_.loop.run_for(20ms);
    return statistics.sent_packet_count - previous_count;
  };
  ReadingVolume& volume = attach_volume(0);
  volume.set_depth(256);
  ASSERT_TRUE(wait_for_helpers(volume, kCoreCount - 1));
  slow_helpers();
  cores_[0].poll_time = 1us;
  EXPECT_GT(count_home_packets(), 0);
  for (TimedCore& core : cores_) core.poll_time = 40us;
  cores_[0].poll_time = 200us;
  EXPECT_EQ(count_home_packets(), 0);
  EXPECT_GT(volume.get_helper_count(), 0);
}

TEST_F(SeveralCoresTest, HelperStopsHelpingWhenItsOwnVolumesNeedIt) {
  ReadingVolume& volume = attach_volume(0);
  ReadingVolume& neighbor = attach_volume(2, {.limit_iops = 20'000});
  volume.set_depth(256);
  ASSERT_TRUE(wait_for_helpers(volume, kCoreCount - 1));
  neighbor.set_depth(32);
  EXPECT_TRUE(wait_for_helpers(volume, kCoreCount - 2));
  EXPECT_EQ(group_.get_claim_count(2), 0);
}

TEST_F(SeveralCoresTest, LargeVolumesDivideTheIdleCores) {
  ReadingVolume& first = attach_volume(0);
  ReadingVolume& second = attach_volume(1);
  first.set_depth(256);
  ASSERT_TRUE(wait_for_helpers(first, kCoreCount - 1));
  second.set_depth(256);
  EXPECT_TRUE(wait_for_helpers(first, 2));
  EXPECT_TRUE(wait_for_helpers(second, 1));
  volumes_.clear();
  for (std::uint32_t index = 0; index < kCoreCount; ++index)
    EXPECT_EQ(group_.get_claim_count(index), 0);
}

// The first wake-up is for the second write, and each later one for a call of the home.
TEST_F(SeveralCoresTest, WritesKeepTheirOrderIfAHelperRunsWithinAChangeOfTheLease) {
  ReadingVolume& volume = attach_volume(0);
  book_helpers(volume, {1});
  std::deque<TestRequest> requests;
  const auto submit_request = [&](Operation operation, int fill) {
    TestRequest& request = requests.emplace_back();
    request.loop = &cluster_.loop;
    request.operation = operation;
    request.bytes.assign(request.length_bytes = kBlockBytes, static_cast<std::byte>(fill));
    request.data = request.bytes.data();
    ASSERT_TRUE(volume.get_volume().submit(request).is_ok());
    cluster_.loop.run_for(200us);
  };
  const auto set_nodes_paused = [&](bool is_paused) {
    for (const std::uint32_t index : {0, 1, 2})
      cluster_.get_node(index).process.set_paused(is_paused);
  };
  for (int wake_count = 2; wake_count <= 5; ++wake_count) {
    set_nodes_paused(true);
    submit_request(Operation::kWrite, 2 * wake_count);
    cores_[1].pause_until_wake(wake_count);
    submit_request(Operation::kWrite, 2 * wake_count + 1);
    volume.get_volume().resume(
        TestCluster::make_lease(kStripeCount, {}, static_cast<LeaseEpoch>(wake_count)));
    ASSERT_FALSE(cores_[1].is_paused());
    set_nodes_paused(false);
    const auto are_complete = [&] {
      return std::ranges::all_of(
          requests, [](const auto& request) { return request.code == StatusCode::kOk; });
    };
    ASSERT_TRUE(cluster_.loop.run_until(are_complete, 10s));
    submit_request(Operation::kRead, 0);
    ASSERT_TRUE(cluster_.loop.run_until(are_complete, 10s));
    EXPECT_TRUE(is_filled(requests.back().bytes, 2 * wake_count + 1));
  }
}

TEST_F(SeveralCoresTest, CapHoldsAcrossCoresAndThroughTheStallOfOne) {
  constexpr std::uint64_t kLimitIops = 3000;
  ReadingVolume& volume = attach_volume(0, {.limit_iops = kLimitIops});
  book_helpers(volume, {1, 2, 3});
  volume.set_depth(512);
  cluster_.loop.run_for(1100ms);
  EXPECT_GE(count_busiest_second(volume.completion_times), 0.99 * kLimitIops);
  const Duration poll_time = std::exchange(cores_[2].poll_time, 300ms);
  cluster_.loop.run_for(100ms);
  cores_[2].poll_time = poll_time;
  cluster_.loop.run_for(1500ms);
  EXPECT_LE(count_busiest_second(volume.completion_times), 1.05 * kLimitIops);
}

TEST_F(SeveralCoresTest, HotStripeGetsTheWholeReservationOnAContendedHelper) {
  constexpr std::uint64_t kReservationIops = 8000;
  ReadingVolume& volume = attach_volume(0, {.reservation_iops = kReservationIops, .weight = 1});
  book_helpers(volume, {1, 2, 3});
  ReadingVolume& rival = attach_volume(4, {.weight = 1000});
  book_helpers(rival, {1});
  slow_helpers();
  cores_[4].poll_time = 20us;
  rival.set_depth(1024);
  volume.hot_stripe_index = 0;
  volume.set_depth(256);
  cluster_.loop.run_for(100ms);
  EXPECT_GE(measure_iops(volume, 300ms), 0.99 * kReservationIops);
}

TEST_F(SeveralCoresTest, NeighborOnAHelperKeepsItsReservation) {
  constexpr std::uint64_t kReservationIops = 8000;
  ReadingVolume& volume = attach_volume(0, {.weight = 1000});
  book_helpers(volume, {1});
  ReadingVolume& neighbor = attach_volume(1, {.reservation_iops = kReservationIops, .weight = 1});
  slow_helpers();
  volume.set_depth(1024);
  neighbor.set_depth(256);
  cluster_.loop.run_for(100ms);
  EXPECT_GE(measure_iops(neighbor, 300ms), 0.99 * kReservationIops);
}

}  // namespace
}  // namespace keel::data_plane_test
