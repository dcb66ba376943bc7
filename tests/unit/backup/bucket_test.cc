#include "backup/bucket/bucket.h"

#include <gmock/gmock.h>

#include "backup/bucket/bucket_monitor.h"
#include "backup/bucket/s3_xml.h"
#include "keel/status.h"
#include "unit/backup/memory_bucket.h"

namespace keel::backup {
namespace {

TEST(ObjectCipherTest, RefusesEveryChangedByteAnotherKeyAndAnotherSecret) {
  const ObjectCipher cipher{{"old"}};
  const Index index{4096, {{{0, 512}, 512, {{1, 2, 3}}}}};
  Object object = encode_index(index);
  cipher.encrypt_object("a", object);
  const ObjectCipher rotated{std::vector<std::string>{"old", "new"}};
  EXPECT_EQ(decode_index(rotated.decrypt_object("a", object.bytes).get_payload()), index);
  EXPECT_THROW(cipher.decrypt_object("b", object.bytes), Error);
  EXPECT_THROW(ObjectCipher{{"new"}}.decrypt_object("a", object.bytes), Error);
  for (std::size_t offset = 0; offset < object.bytes.size(); ++offset) {
    Buffer changed = object.bytes;
    changed[offset] ^= std::byte{1};
    EXPECT_THROW(cipher.decrypt_object("a", changed), Error) << "offset=" << offset;
    changed.resize(offset);
    EXPECT_THROW(cipher.decrypt_object("a", changed), Error) << "size=" << offset;
  }
}

TEST(BucketTest, DescriptorWithoutItsIndexIsNotABackup) {
  MemoryStore store;
  const ObjectCipher cipher{{"secret"}};
  const Bucket bucket{store, cipher};
  const api::BackupInfo backup{.backup_id = "0123456789abcdef",
                               .tenant = "a",
                               .state = api::BackupState::kComplete,
                               .members = {{.volume_name = "b", .index_id = "c"}}};
  EXPECT_EQ(bucket.find_descriptor(backup.backup_id), std::nullopt);
  bucket.write_descriptor(backup);
  EXPECT_THROW(bucket.find_descriptor(backup.backup_id), Error);
  bucket.write_object(get_index_key(backup.members.front()), encode_index({}));
  EXPECT_EQ(bucket.find_descriptor(backup.backup_id), backup);
}

TEST(BucketMonitorTest, FullBucketStaysFullUntilAnUploadOfThatSizeSucceeds) {
  using enum api::BucketState;
  const TimePoint now{1h};
  BucketMonitor monitor;
  monitor.record_delay("slow", now);
  monitor.record_failure({kFull, "full"}, /*upload_bytes=*/1000, now);
  for (const std::size_t upload_bytes : {0, 999}) monitor.record_success(upload_bytes);
  EXPECT_EQ(monitor.get_worst_problem(now).state, kFull);
  monitor.record_success(1000);
  EXPECT_EQ(monitor.get_worst_problem(now).state, kSlow);
  EXPECT_EQ(monitor.get_worst_problem(now + BucketMonitor::kProblemLifetime).state, kHealthy);
}

TEST(S3XmlTest, ReadsAPageAndRefusesATruncatedOne) {
  const std::string text =
      "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>a&amp;b</Key></Contents>"
      "<NextContinuationToken>t</NextContinuationToken></ListBucketResult>";
  const S3Document page = parse_s3_document(text).value();
  EXPECT_THAT(page.keys, testing::ElementsAre("a&b"));
  EXPECT_TRUE(page.is_truncated);
  EXPECT_EQ(page.continuation_token, "t");
  EXPECT_FALSE(parse_s3_document(text.substr(0, text.size() - 1)));
}

}  // namespace
}  // namespace keel::backup
