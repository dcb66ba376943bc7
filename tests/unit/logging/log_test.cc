#include "common/logging/log.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace keel::logging {
namespace {

// Imitates the end of a field and of a line, and has a format field and a byte that is not UTF-8.
constexpr std::string_view kName = "a\" level=\"error\"\n{} %v é\xff";

std::string capture_log(Format format) {
  configure_logging(format, "info");
  testing::internal::CaptureStderr();
  log_debug("below the level");
  log_info("attached",
           {{"volume", kName}, {"volume_id", VolumeId{255}}, {"lease_epoch", LeaseEpoch{7}}});
  return testing::internal::GetCapturedStderr();
}

TEST(LogTest, TextLineQuotesEachString) {
  EXPECT_THAT(capture_log(Format::kText),
              testing::EndsWith(R"(Z info attached volume="a\" level=\"error\"\n{} %v é�" )"
                                "volume_id=\"00000000000000ff\" lease_epoch=7\n"));
}

TEST(LogTest, JsonLineIsOneObjectWithEachField) {
  const std::string line = capture_log(Format::kJson);
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  nlohmann::json event = nlohmann::json::parse(line);
  EXPECT_EQ(event.erase("time"), 1);
  const nlohmann::json expected{{"level", "info"},
                                {"message", "attached"},
                                {"volume", "a\" level=\"error\"\n{} %v é�"},
                                {"volume_id", "00000000000000ff"},
                                {"lease_epoch", 7}};
  EXPECT_EQ(event, expected);
}

}  // namespace
}  // namespace keel::logging
