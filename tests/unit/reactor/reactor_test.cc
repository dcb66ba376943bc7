#include "common/reactor/reactor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <fstream>

#include "common/reactor/thread.h"
#include "keel/status.h"

namespace keel::reactor {
namespace {

using testing::ElementsAre;

struct TestPoller : io::Poller {
  bool poll(TimePoint now) override {
    poll_times.push_back(now);
    if (on_poll) on_poll();
    return false;
  }
  TimePoint get_next_deadline() const override { return deadline; }

  std::function<void()> on_poll;
  TimePoint deadline = kNever;
  std::vector<TimePoint> poll_times;
};

// A reactor that blocks in each iteration that follows an idle one.
class BlockingReactorTest : public testing::Test {
 protected:
  BlockingReactorTest() {
    reactor.run_once(0s);
    reactor.add_poller(poller);
  }

  Reactor reactor{{.idle_spin = 0s}};
  TestPoller poller;
};

TEST(EpollTest, LoopThatPollsMemoryAsksForOtherEventsAtAnInterval) {
  Epoll epoll;
  const FileDescriptor ring{eventfd(0, EFD_CLOEXEC)};
  const FileDescriptor socket{eventfd(0, EFD_CLOEXEC)};
  std::string events;
  bool has_ring_input = false;
  Watch ring_watch{epoll, ring.get(), [&](std::uint32_t) { events += "ring "; }};
  Watch socket_watch{epoll, socket.get(), [&](std::uint32_t) { events += "socket "; }};
  ASSERT_TRUE(ring_watch.poll_directly([&] { return has_ring_input; }));
  ASSERT_TRUE(socket_watch.set_events(EPOLLIN));
  const auto collect_events = [&](Duration time, Duration timeout = {}) {
    epoll.wait(timeout, TimePoint{time});
    epoll.dispatch();
    return std::exchange(events, {});
  };

  const auto clear_socket = [&] {
    eventfd_t count = 0;
    eventfd_read(socket.get(), &count);
  };

  EXPECT_EQ(collect_events(1s), "");
  has_ring_input = true;
  eventfd_write(socket.get(), 1);
  EXPECT_EQ(collect_events(1s + Epoll::kActivePollInterval), "ring ");
  EXPECT_EQ(collect_events(1s + Epoll::kIdlePollInterval), "ring socket ");
  EXPECT_EQ(collect_events(1s + Epoll::kIdlePollInterval), "ring socket ")
      << "after an event, the next iteration must ask again";

  clear_socket();
  EXPECT_EQ(collect_events(2s, 1h), "ring ") << "a loop with input must not block";
  eventfd_write(socket.get(), 1);
  EXPECT_EQ(collect_events(2s), "ring ");
  EXPECT_EQ(collect_events(2s + Epoll::kActivePollInterval), "ring socket ");

  clear_socket();
  has_ring_input = false;
  EXPECT_EQ(collect_events(4s), "");
  eventfd_write(socket.get(), 1);
  EXPECT_EQ(collect_events(4s + Epoll::kActivePollInterval), "");
  EXPECT_EQ(collect_events(4s + Epoll::kActivePollInterval, 1h), "socket ")
      << "a loop that blocks must ask at once";
}

TEST_F(BlockingReactorTest, BlocksUntilTheDeadlineOfAPoller) {
  poller.deadline = BootClock::now() + 300us;
  reactor.run_once(Duration::max());
  EXPECT_THAT(poller.poll_times, ElementsAre(testing::Ge(poller.deadline)));
}

TEST_F(BlockingReactorTest, BlocksForMaxWaitWithoutADeadline) {
  const TimePoint start_time = BootClock::now();
  EXPECT_FALSE(reactor.run_once(5ms));
  EXPECT_GE(BootClock::now() - start_time, 5ms);
}

TEST_F(BlockingReactorTest, WakeBeforeTheWaitPreventsIt) {
  reactor.wake();
  reactor.run_once(Duration::max());
  EXPECT_EQ(poller.poll_times.size(), 1);
}

TEST_F(BlockingReactorTest, ReadableDescriptorEndsTheWait) {
  const FileDescriptor event{eventfd(1, EFD_CLOEXEC)};
  auto watch = reactor.watch_descriptor(event.get());
  EXPECT_TRUE(reactor.run_once(Duration::max()));
  watch.reset();
  EXPECT_FALSE(reactor.run_once(0s));
}

TEST_F(BlockingReactorTest, EachPollerGetsATimeFromAfterThePreviousPoller) {
  TimePoint first_end_time;
  poller.on_poll = [&] { first_end_time = BootClock::now(); };
  TestPoller second;
  reactor.add_poller(second);
  reactor.run_once(0s);
  EXPECT_THAT(second.poll_times, ElementsAre(testing::Ge(first_end_time)));
}

TEST_F(BlockingReactorTest, PollerMayRemoveAndAddPollers) {
  TestPoller removed;
  TestPoller added;
  reactor.add_poller(removed);
  poller.on_poll = [&] {
    reactor.remove_poller(poller);
    reactor.remove_poller(removed);
    reactor.add_poller(added);
  };
  reactor.run_once(0s);
  reactor.run_once(0s);
  EXPECT_EQ(poller.poll_times.size(), 1);
  EXPECT_EQ(removed.poll_times.size(), 0);
  EXPECT_EQ(added.poll_times.size(), 2);
}

TEST(ReactorTest, NoWakeupIsLostBetweenThreads) {
  constexpr int kCallCount = 2000;
  Reactor reactor({.idle_spin = 0s});
  int call_count = 0;
  const auto send_calls = [&] {
    for (int index = 0; index < kCallCount; ++index) reactor.call([&] { ++call_count; }).get();
  };
  std::jthread loop([&] { reactor.run_until_stopped(); });
  {
    const std::jthread first(send_calls);
    const std::jthread second(send_calls);
  }
  reactor.stop();
  loop.join();
  EXPECT_EQ(call_count, 2 * kCallCount);
}

TEST(ReactorTest, RunsTasksPostedBeforeStopInOrder) {
  Reactor reactor;
  std::vector<int> order;
  reactor.post([&] { order.push_back(1); });
  reactor.post([&, value = std::make_unique<int>(2)] { order.push_back(*value); });
  reactor.stop();
  reactor.run_until_stopped();
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(ReactorTest, CallPassesAnExceptionToItsFuture) {
  Reactor reactor;
  std::future<void> result = reactor.call([] { throw Error(StatusCode::kConflict, "failed"); });
  reactor.run_once(0s);
  EXPECT_THROW(result.get(), Error);
}

TEST(ThreadTest, PinsAThreadToItsCpu) {
  const unsigned cpu = get_allowed_cpus().back();
  std::vector<unsigned> thread_cpus;
  start_thread("a-name-longer-than-the-limit", cpu, [&] { thread_cpus = get_allowed_cpus(); });
  EXPECT_THAT(thread_cpus, ElementsAre(cpu));
}

TEST(ThreadTest, UnavailableCpuIsAnError) {
  EXPECT_THROW(start_thread("test", CPU_SETSIZE, [] { FAIL(); }), Error);
}

TEST(ThreadTest, BackgroundCpusExcludePollingCpusUnlessNoneIsLeft) {
  const std::vector<unsigned> cpus = get_allowed_cpus();
  EXPECT_THAT(get_background_cpus(std::span{cpus}.subspan(1)), ElementsAre(cpus[0]));
  EXPECT_EQ(get_background_cpus(cpus), cpus);
}

TEST(ReactorDescriptorTableTest, HasRoomForManyConnectionsBeforeTheFirst) {
  const Reactor reactor;
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") continue;
  std::size_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, 1024);
}

}  // namespace
}  // namespace keel::reactor
