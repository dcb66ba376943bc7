#include "front_ends/agent/core_admission.h"

#include <gtest/gtest.h>

#include "support/error_matchers.h"

namespace keel::agent {
namespace {

class CoreAdmissionTest : public testing::Test {
 protected:
  std::size_t admit_volume(std::uint64_t reservation_iops, Protocol protocol = Protocol::kVhost) {
    return bookings.emplace_back(admission.admit_volume(reservation_iops, protocol))
        ->get_core_index();
  }

  CoreAdmission admission{2, 100'000};
  std::vector<CoreBooking> bookings;
};

TEST_F(CoreAdmissionTest, BalancesLargeReservationsByTheirSumAndSmallOnesByCount) {
  EXPECT_EQ(admit_volume(30'000), 0);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(admit_volume(8000), 1);
  for (const std::size_t expected_index : {0, 0, 0, 1})
    EXPECT_EQ(admit_volume(250), expected_index);

  bookings.front().reset();
  EXPECT_EQ(admit_volume(100'000 - 750), 0);
}

TEST_F(CoreAdmissionTest, RefusesOnlyWhatFitsOnNoCore) {
  EXPECT_EQ(admit_volume(50'000, Protocol::kNbd), 0);
  for (int count = 0; count < 99; ++count) EXPECT_EQ(admit_volume(1000), 1);
  EXPECT_ERROR(admit_volume(501, Protocol::kNbd), kInsufficientCapacity, "at most 1000 are free");
  EXPECT_EQ(admit_volume(1000), 1);
}

TEST_F(CoreAdmissionTest, UpdateBooksOnlyWhatFitsTheCore) {
  for (const std::uint64_t reservation_iops : {10'000, 90'000, 20'000})
    admit_volume(reservation_iops);
  ASSERT_EQ(admit_volume(5000, Protocol::kNbd), 0);
  EXPECT_EQ(bookings[3]->set_reservation(50'000), 35'000);
  EXPECT_EQ(bookings[0]->set_reservation(20'000), 10'000);
  bookings[2].reset();
  EXPECT_EQ(bookings[3]->set_reservation(50'000), 45'000);
}

TEST_F(CoreAdmissionTest, ReplacedBookingCountsAsFree) {
  admit_volume(100'000);
  ASSERT_EQ(admit_volume(90'000), 1);
  const CoreShare share = bookings.back()->get_share();
  EXPECT_ERROR(admission.admit_volume(100'001, Protocol::kVhost, share), kInsufficientCapacity,
               "no room");
  bookings.back() = admission.admit_volume(100'000, Protocol::kVhost, share);
  EXPECT_EQ(bookings.back()->get_core_index(), 1);
  EXPECT_ERROR(admit_volume(1), kInsufficientCapacity, "at most 0 are free");
}

TEST_F(CoreAdmissionTest, RestartAvoidsAFullCore) {
  bookings.push_back(admission.restore_volume(100'000, Protocol::kVhost));
  for (int count = 0; count < 3; ++count) {
    bookings.push_back(admission.restore_volume(250, Protocol::kVhost));
    EXPECT_EQ(bookings.back()->get_core_index(), 1);
  }
}

TEST_F(CoreAdmissionTest, RestartMayOverbook) {
  for (int count = 0; count < 2; ++count)
    bookings.push_back(admission.restore_volume(200'000, Protocol::kVhost));
  EXPECT_EQ(bookings.back()->set_reservation(200'000), 200'000);
  EXPECT_ERROR(admit_volume(1), kInsufficientCapacity, "at most 0 are free");
  EXPECT_NO_THROW(admit_volume(0));
}

}  // namespace
}  // namespace keel::agent
