#include "data_plane/client/core_group.h"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

#include "common/reactor/reactor.h"
#include "data_plane/client/engine.h"
#include "data_plane/client/mailbox.h"

namespace keel::client {
namespace {

TEST(MailboxTest, DeliversItemsInOrderWithTheLatestSummary) {
  constexpr int kItemCount = 20'000;
  Mailbox<std::unique_ptr<int>, int> mailbox;
  const std::jthread sender([&] {
    for (int number = 1; number <= kItemCount; ++number) {
      mailbox.add_item(std::make_unique<int>(number));
      if (number % 7 == 0) mailbox.try_send_batch(number);
    }
    while (!mailbox.try_send_batch(kItemCount)) std::this_thread::yield();
  });
  int last_sent_number = 0;
  for (int expected_number = 1; expected_number <= kItemCount;) {
    if (!mailbox.try_receive_batch(last_sent_number)) std::this_thread::yield();
    ASSERT_EQ(mailbox.get_received_count(), last_sent_number + 1 - expected_number);
    // Some items remain when the next batch arrives.
    for (int count = 0; count < 50 && mailbox.get_received_count() > 0; ++count)
      ASSERT_EQ(*mailbox.take_item(), expected_number++);
  }
}

TEST(CoreGroupTest, TwoCoresMayCallEachOther) {
  constexpr int kCallCount = 200;
  CoreGroup group(2);
  std::array<reactor::Reactor, 2> reactors;
  std::array<std::unique_ptr<Engine>, 2> engines;
  for (const std::uint32_t index : {0, 1}) {
    engines[index] = create_engine(
        reactors[index],
        {.preallocated_bytes = 0, .core_group = &group, .core_index = index, .wake = [&, index] {
           reactors[index].wake();
         }});
    reactors[index].add_poller(*engines[index]);
  }
  std::array<std::jthread, 2> threads{std::jthread{[&] { reactors[0].run_until_stopped(); }},
                                      std::jthread{[&] { reactors[1].run_until_stopped(); }}};
  const auto start_calls = [&](std::uint32_t caller_index) {
    return reactors[caller_index].call([&, caller_index] {
      const std::uint32_t callee_index = 1 - caller_index;
      int foreign_call_count = 0;
      for (int count = 0; count < kCallCount; ++count) {
        group.call_cores(caller_index, {&callee_index, 1}, [&](std::size_t) {
          foreign_call_count += std::this_thread::get_id() == threads[callee_index].get_id();
        });
      }
      return foreign_call_count;
    });
  };
  std::future<int> first_count = start_calls(0);
  EXPECT_EQ(start_calls(1).get(), kCallCount);
  EXPECT_EQ(first_count.get(), kCallCount);
  for (reactor::Reactor& reactor : reactors) reactor.stop();
}

}  // namespace
}  // namespace keel::client
