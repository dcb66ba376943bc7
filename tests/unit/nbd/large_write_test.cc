#include "support/known_issue.h"
#include "unit/nbd/client_messages.h"
#include "unit/nbd/server_fixture.h"

namespace keel::nbd {
namespace {

using LargeWriteTest = ServerFixture;

// A core receives 4 MiB in about 1 ms, which is the whole premium budget.
TEST_F(LargeWriteTest, SmallRequestDoesNotWaitForThePayloadOfALargeWrite) {
  Channel& client = connect_client(disk_);
  const std::size_t start_offset = client.input_offset;
  write_request(client, CommandType::kWrite, 0, kVolumeBytes - kBlockBytes);
  write_request(client, CommandType::kRead, kVolumeBytes - kBlockBytes, kBlockBytes);
  // Only the read's reply is that large.
  while (client.output.size() < kBlockBytes) ASSERT_TRUE(run_iteration());
  const std::size_t received_bytes = client.input_offset - start_offset;
  run_until_idle();
  test::expect_known_issue([&] { EXPECT_LT(received_bytes, kMebibyte); });
}

}  // namespace
}  // namespace keel::nbd
