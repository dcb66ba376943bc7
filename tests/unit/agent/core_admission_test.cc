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
  const CoreShares shares = bookings.back()->get_shares();
  EXPECT_ERROR(admission.admit_volume(100'001, Protocol::kVhost, 1, shares), kInsufficientCapacity,
               "no room");
  bookings.back() = admission.admit_volume(100'000, Protocol::kVhost, 1, shares);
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

class HelperAdmissionTest : public testing::Test {
 protected:
  using Cores = std::vector<std::uint32_t>;

  CoreAdmission admission{5, 30'000};
};

TEST_F(HelperAdmissionTest, ReservationAboveACoreBooksWholeHelpers) {
  const CoreBooking small = admission.admit_volume(5000, Protocol::kVhost);
  CoreBooking large = admission.admit_volume(80'000, Protocol::kVhost, 12);
  EXPECT_EQ(large->get_core_index(), small->get_core_index());
  EXPECT_EQ(large->list_helpers(), (Cores{1, 2, 3}));
  const CoreBooking last = admission.admit_volume(30'000, Protocol::kVhost);
  EXPECT_EQ(last->list_helpers(), Cores{});
  EXPECT_ERROR(admission.admit_volume(5001, Protocol::kVhost), kInsufficientCapacity,
               "at most 5000 are free");
  large.reset();
  EXPECT_NO_THROW(admission.admit_volume(90'000, Protocol::kVhost, 12));
}

TEST_F(HelperAdmissionTest, StripesAndTheHomeLimitTheReservation) {
  // One of three helpers would have two of the four stripes.
  EXPECT_EQ(admission.admit_volume(80'000, Protocol::kVhost, 4)->list_helpers().size(), 4);
  EXPECT_ERROR(admission.admit_volume(60'001, Protocol::kVhost, 2), kInsufficientCapacity,
               "stripe_count=2 can reserve at most 60000");
  EXPECT_ERROR(admission.admit_volume(24'001, Protocol::kNvme, 32), kInsufficientCapacity,
               "at most 24000");
  EXPECT_EQ(admission.admit_volume(24'000, Protocol::kNvme, 32)->list_helpers().size(), 1);
}

TEST_F(HelperAdmissionTest, UpdateKeepsItsHelpersAndTakesOnlyFreeCores) {
  CoreBooking first = admission.admit_volume(30'000, Protocol::kVhost);
  const CoreBooking booking = admission.admit_volume(10'000, Protocol::kVhost);
  EXPECT_EQ(booking->set_reservation(60'000, 12), 60'000);
  EXPECT_EQ(booking->list_helpers(), (Cores{2, 3}));
  EXPECT_EQ(booking->set_reservation(120'000, 12), 90'000);
  first.reset();
  EXPECT_EQ(booking->set_reservation(120'000, 12), 120'000);
  EXPECT_EQ(booking->list_helpers(), (Cores{2, 3, 4, 0}));
  EXPECT_EQ(booking->set_reservation(30'000, 12), 30'000);
  EXPECT_EQ(booking->list_helpers(), Cores{});
}

TEST_F(HelperAdmissionTest, RestoredVolumeGetsItsHelpersBack) {
  const CoreBooking large = admission.restore_volume(60'000, Protocol::kVhost, 0);
  const CoreBooking small = admission.restore_volume(1000, Protocol::kVhost, 1);
  EXPECT_EQ(large->set_reservation(60'000, 12), 60'000);
  EXPECT_EQ(large->list_helpers(), (Cores{2, 3}));
  EXPECT_EQ(large->get_shares().front().booked_iops, 15'000);
}

}  // namespace
}  // namespace keel::agent
