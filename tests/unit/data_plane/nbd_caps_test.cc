// The caps at an NBD socket, with a real export, engine and shards on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/busiest_second.h"
#include "unit/data_plane/test_client.h"
#include "unit/nbd/memory_export.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kRequestBytes = kBlockBytes;
// Either cap allows this many requests a second.
constexpr std::uint64_t kCapIops = 1000;
constexpr std::size_t kConnectionCount = 2;

class EngineVolume final : public exports::Volume {
 public:
  explicit EngineVolume(client::AttachedVolume& volume) : volume_(volume) {}

  std::uint64_t get_size_bytes() const override { return volume_.get_size_bytes(); }
  bool is_read_only() const override { return false; }
  std::span<const Snapshot> get_base_snapshots() const override { return {}; }
  bool is_fenced() const override { return false; }
  Status submit(Request& request) override { return volume_.submit(request); }

 private:
  client::AttachedVolume& volume_;
};

struct CapCase {
  const char* name = nullptr;
  qos::Settings settings;
  nbd::CommandType command_type{};
};

// The fixture is the client of its connections. Their requests for 4 s at the
// cap are all in the sockets from the start.
class NbdCapsTest : public testing::TestWithParam<CapCase>, private io::Poller {
 protected:
  NbdCapsTest() {
    export_.set_qos(GetParam().settings, 5ms);
    client_.get_process().add_poller(*this);
    for (nbd::Channel*& channel : channels_) {
      channel = &sockets_.connect();
      nbd::write_handshake(*channel, /*has_extensions=*/false);
      run_for(1ms);
    }
    // The idle time fills the gates' bursts.
    run_for(5s);
    for (nbd::Channel* const channel : channels_) channel->output.clear();
    reply_times_.clear();
    for (std::uint64_t index = 0; index < 4 * kCapIops; ++index) {
      nbd::Channel& channel = *channels_[index % kConnectionCount];
      channel.write_object(nbd::RequestHeader{.type = to_integer(GetParam().command_type),
                                              .offset_bytes = index * kRequestBytes,
                                              .length_bytes = kRequestBytes});
      if (!is_read()) channel.write_object(std::array<std::byte, kRequestBytes>{std::byte{1}});
    }
    run_for(1s);
  }

  static bool is_read() { return GetParam().command_type == nbd::CommandType::kRead; }

  void run_for(Duration duration) {
    client_.get_process().post([] {});
    cluster_.loop.run_for(duration);
  }

  void set_core_busy() { client_.get_core_scheduler().schedule(other_job_, qos::Priority::kBulk); }

  void deschedule_core(Duration duration) {
    client_.get_process().set_paused(true);
    run_for(duration);
    client_.get_process().set_paused(false);
  }

  // Returns the most replies that the export has sent in one second, once it has sent all.
  std::ptrdiff_t finish_requests() {
    other_job_.unlink();
    run_for(5s);
    EXPECT_EQ(reply_times_.size(), 4 * kCapIops);
    const std::ptrdiff_t reply_count = count_busiest_second(reply_times_);
    EXPECT_GE(reply_count, kCapIops * 98 / 100);
    return reply_count;
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(3, GetParam().settings)};
  exports::Server server_{client_.get_core_scheduler(), {}};
  std::array<nbd::Channel*, kConnectionCount> channels_{};
  std::vector<TimePoint> reply_times_;

 private:
  bool poll(TimePoint /*now*/) override {
    sockets_.deliver_readiness();
    for (nbd::Channel* const channel : channels_)
      if (channel != nullptr) take_replies(channel->output);
    return false;
  }
  TimePoint get_next_deadline() const override { return kNever; }

  void take_replies(std::vector<std::byte>& output) {
    const std::size_t reply_bytes = sizeof(nbd::SimpleReply) + (is_read() ? kRequestBytes : 0);
    reply_times_.insert(reply_times_.end(), output.size() / reply_bytes, cluster_.loop.get_time());
    output.resize(output.size() % reply_bytes);
  }

  qos::Job other_job_{[this] {
    set_core_busy();
    return qos::CoreScheduler::kStepCost;
  }};
  nbd::MemoryClients sockets_;
  EngineVolume volume_{client_.get_volume()};
  nbd::Export export_{server_, "disk", volume_, sockets_.listen()};
};

TEST_P(NbdCapsTest, NoWindowExceedsTheCapAfterAStallOfTheNodes) {
  for (const bool is_paused : {true, false}) {
    for (const std::uint32_t index : {0, 1}) cluster_.get_node(index).process.set_paused(is_paused);
    run_for(300ms);
  }
  EXPECT_LE(finish_requests(), kCapIops * 105 / 100);
}

TEST_P(NbdCapsTest, NoWindowExceedsTheCapOnABusyCoreThatIsDescheduled) {
  set_core_busy();
  for (const Duration duration : {300ms, 3ms, 30ms, 100ms}) {
    deschedule_core(duration);
    run_for(duration);
  }
  EXPECT_LE(finish_requests(), kCapIops * 105 / 100);
}

// A burst has passed the gate but not the socket, so the gate must not refill meanwhile.
TEST_P(NbdCapsTest, NoWindowExceedsTheCapOnACoreThatIsDescheduledWithUnsentReplies) {
  for (const bool is_paused : {true, false}) {
    for (const int index : {0, 1, 2}) cluster_.get_node(index).process.set_paused(is_paused);
    if (!is_paused) set_core_busy();
    run_for(is_paused ? 300ms : 1ms);
  }
  deschedule_core(100ms);
  EXPECT_LE(finish_requests(), kCapIops * 105 / 100);
}

// The replies that wait for a full socket have passed the volume's gate.
TEST_P(NbdCapsTest, NoWindowExceedsTheCapAfterTheClientHasStoppedReading) {
  for (const std::size_t output_bytes_max : {std::size_t{0}, SIZE_MAX}) {
    for (nbd::Channel* const channel : channels_) channel->output_bytes_max = output_bytes_max;
    run_for(200ms);
  }
  EXPECT_LE(finish_requests(), kCapIops * 105 / 100);
}

TEST_P(NbdCapsTest, ConnectionThatStopsReadingDelaysNoOther) {
  for (nbd::Channel* const channel : channels_) channel->output_bytes_max = 0;
  run_for(300ms);
  for (nbd::Channel* const channel : channels_) channel->output_bytes_max = SIZE_MAX;
  run_for(20ms);
  channels_[0]->output_bytes_max = 0;
  run_for(10s);
  EXPECT_GT(reply_times_.size(), 2 * kCapIops);
  EXPECT_EQ(channels_[1]->get_unread_bytes(), 0);
  channels_[0]->output_bytes_max = SIZE_MAX;
  EXPECT_LE(finish_requests(), kCapIops * 105 / 100);
}

constexpr qos::Settings kIopsCap{.limit_iops = kCapIops};
constexpr qos::Settings kBandwidthCap{.limit_bytes_per_second = kCapIops * kRequestBytes};

INSTANTIATE_TEST_SUITE_P(
    Caps, NbdCapsTest,
    testing::Values(CapCase{"ReadIops", kIopsCap, nbd::CommandType::kRead},
                    CapCase{"WriteIops", kIopsCap, nbd::CommandType::kWrite},
                    CapCase{"ReadBandwidth", kBandwidthCap, nbd::CommandType::kRead},
                    CapCase{"WriteBandwidth", kBandwidthCap, nbd::CommandType::kWrite}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace keel::data_plane_test
