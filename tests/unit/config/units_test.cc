#include "common/config/units.h"

#include <gmock/gmock.h>

#include "keel/status.h"

namespace keel::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

TEST(UnitsTest, EverySpellingOfASizeHasTheSameValue) {
  for (const char* text : {"50GiB", "50gb", "50 GiB", " 50G\r", "50Gi", "50.0 GB", "51200MiB",
                           "53687091200", "53687091200 B"}) {
    EXPECT_EQ(parse_size(text), 50 * kGiB) << text;
  }
}

TEST(UnitsTest, SizeIsExactUpToItsLimit) {
  EXPECT_EQ(parse_size("1.5T"), 1536 * kGiB);
  EXPECT_EQ(parse_size("0.1k"), 103U);
  EXPECT_EQ(parse_size("9223372036854775807"), (std::uint64_t{1} << 63) - 1);
  EXPECT_THROW(parse_size("8192PiB"), Error);
  EXPECT_THROW(parse_size(std::string(100'000, '9')), Error);
}

TEST(UnitsTest, AmbiguousSizeIsRejectedWithItsText) {
  for (const char* text : {"", "GiB", "-1", "1,5GiB", "1 000", "1.000", "1e9", "0x10", "5 Gbit",
                           "5 GiB/s", "nan", "1.2.3G"}) {
    EXPECT_THAT([text] { parse_size(text); },
                ThrowsMessage<Error>(HasSubstr('"' + std::string{text} + '"')));
  }
}

TEST(UnitsTest, BandwidthIsInBytes) {
  EXPECT_EQ(parse_bandwidth("1GiB"), kGiB);
  EXPECT_EQ(parse_bandwidth("1024 MB/s"), kGiB);
  EXPECT_THROW(parse_bandwidth("1Gb/s"), Error);
  EXPECT_THROW(parse_bandwidth("100Mbps"), Error);
}

TEST(UnitsTest, DurationNeedsAUnit) {
  EXPECT_EQ(parse_duration("1.5 s"), 1500ms);
  EXPECT_EQ(parse_duration("80µs"), 80us);
  EXPECT_EQ(parse_duration("1h 30min"), 90min);
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const char* text : {"", "10", "-1s", "inf", "9000h", "1 5s", "1,5s"}) {
    EXPECT_THROW(parse_duration(text), Error) << text;
  }
}

TEST(UnitsTest, CpuListIsSortedWithoutDuplicates) {
  EXPECT_THAT(parse_cpu_list("8, 0-2,1"), ElementsAre(0, 1, 2, 8));
  for (const char* text : {"", "1,", "3-1", "-1", "0-1024", "1-2-3", "1 2", "all"}) {
    EXPECT_THROW(parse_cpu_list(text), Error) << text;
  }
}

TEST(UnitsTest, FormatsAreShort) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1000 << 20), "1000 MiB");
  EXPECT_EQ(format_size(1500 * kGiB), "1.46 TiB");
  EXPECT_EQ(format_duration(1500us), "1.5ms");
  EXPECT_EQ(format_cpu_list({0, 1, 2, 5, 7, 8}), "0-2,5,7-8");
}

}  // namespace
}  // namespace keel::config
