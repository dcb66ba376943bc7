#include "control_plane/controller/database/batch_queue.h"

#include <gmock/gmock.h>

#include <future>
#include <numeric>

namespace keel::controller {
namespace {

using testing::ElementsAre;

TEST(BatchQueueTest, ItemsThatArriveDuringACallFormOneBatch) {
  std::vector<std::vector<int>> batches;
  std::promise<void> has_started;
  std::promise<void> may_continue;
  {
    BatchQueue<int> queue{8, [&](const std::vector<int>& items) {
                            batches.push_back(items);
                            if (batches.size() > 1) return;
                            has_started.set_value();
                            may_continue.get_future().wait();
                          }};
    queue.push_item(1);
    has_started.get_future().wait();
    for (const int item : {2, 3, 4}) queue.push_item(item);
    may_continue.set_value();
  }
  EXPECT_THAT(batches, ElementsAre(ElementsAre(1), ElementsAre(2, 3, 4)));
}

TEST(BatchQueueTest, EveryItemIsConsumedInOrderAndNoBatchExceedsTheLimit) {
  std::vector<int> expected_items(1000);
  std::iota(expected_items.begin(), expected_items.end(), 0);
  std::vector<int> consumed_items;
  {
    BatchQueue<int> queue{2, [&](const std::vector<int>& items) {
                            EXPECT_LE(items.size(), 2);
                            std::ranges::copy(items, std::back_inserter(consumed_items));
                          }};
    for (const int item : expected_items) queue.push_item(item);
  }
  EXPECT_EQ(consumed_items, expected_items);
}

}  // namespace
}  // namespace keel::controller
