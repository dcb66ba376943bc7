#include "data_plane/shard/pull_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

namespace keel::shard {
namespace {

class PullPacerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlockCount = 16;
  // Of one source.
  static constexpr int kWindow = PullPacer::kOutstandingBlockCountMax / 2 / kBlockCount;

  struct TestPull final : PullPacer::Pull {
    void send_request(std::uint32_t /*block_count*/, bool /*is_reserved*/) override {
      is_sent = true;
    }
    Duration get_base_round_trip() const override { return {}; }
    const Endpoint& get_source() const override { return kAnyIpv4Endpoint; }
    bool is_sent = false;
  };

  void enqueue_pulls() {
    for (TestPull& pull : pulls) pacer.enqueue(pull, kBlockCount);
  }
  std::ptrdiff_t count_sent_pulls_at(Duration time) {
    timers.set_time(TimePoint{time});
    timers.run_due_timers(pulls.size());
    return std::ranges::count_if(pulls, &TestPull::is_sent);
  }

  TimerQueue timers;
  PullPacer pacer{timers};
  std::vector<TestPull> pulls{1000};
};

TEST_F(PullPacerTest, OnlyTheEndOfASentPullMakesRoomForAnother) {
  enqueue_pulls();
  EXPECT_EQ(count_sent_pulls_at(1s), kWindow);
  pacer.release(pulls[kWindow]);
  EXPECT_EQ(count_sent_pulls_at(2s), kWindow);
  pacer.release(pulls[0]);
  pacer.release(pulls[0]);
  EXPECT_EQ(count_sent_pulls_at(3s), kWindow + 1);
  EXPECT_FALSE(pulls[kWindow].is_sent);
}

TEST_F(PullPacerTest, PausesAddUp) {
  pacer.pause(20ms);
  pacer.pause(30ms);
  enqueue_pulls();
  EXPECT_EQ(count_sent_pulls_at(49ms), 0);
  EXPECT_GT(count_sent_pulls_at(50ms), 0);
}

// A source behind a FIFO link, from which `pull_count` pulls are always waiting or in flight.
class LinkSource {
 public:
  LinkSource(TimerQueue& timers, PullPacer& pacer, std::uint16_t port, Duration block_time,
             int pull_count)
      : timers_(timers), pacer_(pacer), block_time_(block_time) {
    endpoint_.port = port;
    for (; pull_count > 0; --pull_count) pacer.enqueue(pulls_.emplace_back(*this), kPullBlockCount);
  }

  std::uint64_t get_block_count() const { return block_count_; }

 private:
  static constexpr std::uint32_t kPullBlockCount = 16;

  struct LinkPull final : PullPacer::Pull {
    explicit LinkPull(LinkSource& owner) : source(owner) {}

    void send_request(std::uint32_t block_count, bool /*is_reserved*/) override {
      const TimePoint now = source.timers_.get_time();
      source.link_free_time_ =
          std::max(source.link_free_time_, now) + block_count * source.block_time_;
      source.block_count_ += block_count;
      source.timers_.schedule(reply_timer, source.link_free_time_ + 200us);
    }
    Duration get_base_round_trip() const override { return 200us; }
    const Endpoint& get_source() const override { return source.endpoint_; }
    void handle_reply() {
      source.pacer_.record_reply(*this);
      source.pacer_.release(*this);
      source.pacer_.enqueue(*this, kPullBlockCount);
    }

    LinkSource& source;
    Timer reply_timer{[this] { handle_reply(); }};
  };

  TimerQueue& timers_;
  PullPacer& pacer_;
  const Duration block_time_;
  Endpoint endpoint_;
  TimePoint link_free_time_;
  std::uint64_t block_count_ = 0;
  std::deque<LinkPull> pulls_;
};

void run_timers_until(TimerQueue& timers, TimePoint end_time) {
  while (timers.get_time() < end_time) {
    timers.set_time(timers.get_time() + 100us);
    timers.run_due_timers(100);
  }
}

TEST_F(PullPacerTest, SlowSourceLeavesTheReservationToAnother) {
  constexpr std::uint64_t kReservationIops = 3000;
  timers.set_time(TimePoint{1s});
  pacer.set_rate(2 * kReservationIops);
  pacer.set_reservation(kReservationIops);
  const LinkSource slow_source{timers, pacer, 1, /*block_time=*/2ms, /*pull_count=*/240};
  const LinkSource healthy_source{timers, pacer, 2, /*block_time=*/4us, /*pull_count=*/8};
  run_timers_until(timers, TimePoint{11s});
  EXPECT_GE(slow_source.get_block_count() + healthy_source.get_block_count(),
            10 * kReservationIops);
}

// The slow link passes 1 to 8 Mbit/s, so its pulls occupy the shared window for seconds.
TEST(PullPacerSourcesTest, VerySlowSourceLeavesTheReservationToAnother) {
  constexpr std::uint64_t kReservationIops = 3000;
  for (const Duration block_time : {33ms, 11ms, 4ms}) {
    for (const Duration healthy_start_time : {1000ms, 1500ms, 4000ms, 20'000ms}) {
      SCOPED_TRACE(testing::Message() << "block_time " << block_time / 1ms << " ms, start at "
                                      << healthy_start_time / 1ms << " ms");
      TimerQueue timers;
      PullPacer pacer{timers};
      timers.set_time(TimePoint{1s});
      pacer.set_rate(2 * kReservationIops);
      pacer.set_reservation(kReservationIops);
      const LinkSource slow_source{timers, pacer, 1, block_time, /*pull_count=*/240};
      run_timers_until(timers, TimePoint{healthy_start_time});
      const LinkSource healthy_source{timers, pacer, 2, /*block_time=*/4us, /*pull_count=*/8};
      for (int second = 0; second < 15; ++second) {
        const std::uint64_t previous_count = healthy_source.get_block_count();
        run_timers_until(timers, timers.get_time() + 1s);
        EXPECT_GE(healthy_source.get_block_count() - previous_count, kReservationIops) << second;
      }
    }
  }
}

}  // namespace
}  // namespace keel::shard
