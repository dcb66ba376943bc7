#include "control_plane/leases/report_schedule.h"

#include <gtest/gtest.h>

#include <map>

namespace keel::leases {
namespace {

constexpr TimePoint kStart{1h};

TEST(ReportScheduleTest, ChangesShareOneCallUnlessOneIsUrgent) {
  ReportSchedule schedule{1};
  EXPECT_TRUE(schedule.start_call(kStart));
  schedule.record_success(kStart);
  schedule.record_change(kStart + 20ms, /*is_urgent=*/false);
  const TimePoint call_time = schedule.get_call_time();
  EXPECT_GE(call_time, kStart + 70ms);
  EXPECT_LE(call_time, kStart + 170ms);
  schedule.record_change(kStart + 60ms, /*is_urgent=*/false);
  EXPECT_EQ(schedule.get_call_time(), call_time);
  schedule.record_change(kStart + 61ms, /*is_urgent=*/true);
  EXPECT_LE(schedule.get_call_time(), kStart + 61ms);
  EXPECT_FALSE(schedule.start_call(kStart + 61ms));
}

// Their period alone would offer three times what it serves, and keep a queue of 1.35 s.
TEST(ReportScheduleTest, TwoThousandHoldersKeepTheQueueOfASlowControllerShort) {
  constexpr Duration kServiceTime = 1ms;
  std::multimap<TimePoint, ReportSchedule> holders;
  for (unsigned index = 0; index < 2000; ++index) holders.emplace(kStart, index * 7'654'321U);
  TimePoint queue_end = kStart;
  Duration latency_max{};
  while (holders.begin()->first < kStart + 30s) {
    auto holder = holders.extract(holders.begin());
    const TimePoint now = holder.key();
    queue_end = std::max(queue_end, now) + kServiceTime;
    if (now > kStart + 10s) latency_max = std::max(latency_max, queue_end - now);
    holder.mapped().start_call(now);
    holder.mapped().record_success(queue_end);
    holder.key() = holder.mapped().get_call_time();
    holders.insert(std::move(holder));
  }
  EXPECT_LT(latency_max / 1ms, 1350 / 2);
}

}  // namespace
}  // namespace keel::leases
