#include "data_plane/shard/pull_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace keel::shard {
namespace {

class PullPacerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kBlockCount = 16;
  static constexpr int kWindow = PullPacer::kOutstandingBlockCountMax / kBlockCount;

  struct TestPull final : PullPacer::Pull {
    void send_request(std::uint32_t /*block_count*/) override { is_sent = true; }
    bool needs_source() const override { return false; }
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

}  // namespace
}  // namespace keel::shard
