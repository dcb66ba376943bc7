// Needs KEEL_CONFIG and the volumes that test_native_api.py creates.

#include <gmock/gmock.h>

#include <optional>

#include "keel/keel.h"

namespace {

using testing::HasSubstr;

class CApiTest : public testing::Test {
 protected:
  ~CApiTest() override {
    keel_destroy_context(context_);
    keel_destroy_client(client_);
  }

  keel_code run_request(keel_volume* volume, keel_operation operation, std::string& text) {
    std::optional<keel_code> code;
    const auto store_code = [](keel_status status, void* user_data) {
      *static_cast<std::optional<keel_code>*>(user_data) = status.code;
    };
    const keel_request request{operation, 0, text.size(), text.data(), store_code, &code};
    if (const keel_status status = keel_submit(volume, &request); status.code != KEEL_OK) {
      return status.code;
    }
    while (!code) keel_wait(context_, UINT64_MAX);
    return *code;
  }

  keel_error error_{};
  keel_client* client_ = keel_create_client(nullptr, &error_);
  keel_context* context_ = keel_create_context(client_, nullptr, &error_);
};

TEST_F(CApiTest, ReportsSizeAndQos) {
  keel_volume* volume = keel_attach(context_, "data", nullptr, &error_);
  ASSERT_NE(volume, nullptr) << error_.message;
  EXPECT_THAT(keel_get_volume_info(volume), testing::FieldsAre(1 << 20, 100, 5000, 200 << 20, 7));
  EXPECT_EQ(keel_detach(volume, &error_), KEEL_OK);
}

TEST_F(CApiTest, ForcedTakeoverFencesTheFirstHolder) {
  keel_volume* first = keel_attach(context_, "takeover", nullptr, &error_);
  ASSERT_NE(first, nullptr) << error_.message;
  const keel_attach_options options{.is_forced = true};
  keel_volume* second = keel_attach(context_, "takeover", &options, &error_);
  ASSERT_NE(second, nullptr) << error_.message;

  std::string text = "text";
  EXPECT_EQ(run_request(first, KEEL_WRITE, text), KEEL_FENCED);
  EXPECT_EQ(run_request(second, KEEL_WRITE, text), KEEL_OK);
  EXPECT_EQ(run_request(second, KEEL_TRIM, text), KEEL_OK);
  EXPECT_EQ(run_request(second, KEEL_READ, text), KEEL_OK);
  EXPECT_EQ(text, std::string(4, '\0'));
  EXPECT_EQ(keel_detach(first, &error_), KEEL_OK);
  EXPECT_EQ(keel_detach(second, &error_), KEEL_OK);
}

TEST_F(CApiTest, SnapshotGroupHasEveryVolume) {
  const std::array names{"data", "batch-0"};
  keel_volume* volume = keel_attach(context_, "data", nullptr, &error_);
  EXPECT_EQ(keel_create_snapshot_group(context_, "group", names.data(), 0, &error_),
            KEEL_INVALID_ARGUMENT);
  EXPECT_EQ(keel_create_snapshot_group(context_, "group", names.data(), names.size(), &error_),
            KEEL_OK)
      << error_.message;
  EXPECT_EQ(keel_detach(volume, &error_), KEEL_OK);
  for (const char* name : {"data@group", "batch-0@group"}) {
    keel_volume* snapshot = keel_attach(context_, name, nullptr, &error_);
    ASSERT_NE(snapshot, nullptr) << error_.message;
    EXPECT_EQ(keel_detach(snapshot, &error_), KEEL_OK);
  }
}

TEST_F(CApiTest, SnapshotKeepsTheDataOfATrimmedRange) {
  keel_volume* volume = keel_attach(context_, "data", nullptr, &error_);
  std::string text = "text";
  ASSERT_EQ(run_request(volume, KEEL_WRITE, text), KEEL_OK);
  EXPECT_EQ(keel_create_snapshot(volume, "first", &error_), KEEL_OK) << error_.message;
  EXPECT_EQ(run_request(volume, KEEL_TRIM, text), KEEL_OK);
  EXPECT_EQ(keel_detach(volume, &error_), KEEL_OK);

  keel_volume* snapshot = keel_attach(context_, "data@first", nullptr, &error_);
  text = "????";
  EXPECT_EQ(run_request(snapshot, KEEL_READ, text), KEEL_OK);
  EXPECT_EQ(text, "text");
  EXPECT_EQ(keel_detach(snapshot, &error_), KEEL_OK);
}

TEST_F(CApiTest, ErrorsNameTheirCause) {
  EXPECT_EQ(keel_create_client("missing/client.toml", &error_), nullptr);
  EXPECT_THAT(error_.message, HasSubstr("missing/client.toml"));

  EXPECT_EQ(keel_attach(context_, "missing", nullptr, &error_), nullptr);
  EXPECT_STREQ(keel_get_code_name(error_.code), "not_found");
  EXPECT_THAT(error_.message, HasSubstr("missing"));

  const keel_attach_options options{.request_count_max = UINT32_MAX};
  EXPECT_EQ(keel_attach(context_, "data", &options, &error_), nullptr);
  EXPECT_THAT(error_.message, HasSubstr("request_count_max=4294967295"));

  EXPECT_EQ(keel_attach(context_, nullptr, nullptr, nullptr), nullptr);
  EXPECT_EQ(keel_submit(nullptr, nullptr).code, KEEL_INVALID_ARGUMENT);
}

}  // namespace
