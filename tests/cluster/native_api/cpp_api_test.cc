// Needs KEEL_CONFIG and the volumes that test_native_api.py creates.

#include <gmock/gmock.h>

#include <functional>
#include <optional>
#include <thread>

#include "keel/client.h"

namespace keel {
namespace {

using namespace std::chrono_literals;
using testing::Property;
using testing::Throws;

// A request that owns its data, as text.
struct TextRequest final : Request {
  TextRequest(Operation kind, std::string initial_text, std::uint64_t offset = 0)
      : text(std::move(initial_text)) {
    operation = kind;
    offset_bytes = offset;
    length_bytes = text.size();
    data = reinterpret_cast<std::byte*>(text.data());
  }

  void on_completion(Status status) override {
    code = status.code;
    if (callback) callback();
  }

  std::string text;
  std::optional<StatusCode> code;
  std::function<void()> callback;
};

StatusCode run_request(IoContext& context, Volume& volume, TextRequest& request) {
  if (const Status status = volume.submit(request); !status.is_ok()) return status.code;
  while (!request.code) context.wait(1s);
  return *request.code;
}

StatusCode write_text(IoContext& context, Volume& volume, const std::string& text,
                      std::uint64_t offset_bytes = 0) {
  TextRequest request(Operation::kWrite, text, offset_bytes);
  return run_request(context, volume, request);
}

std::string read_text(IoContext& context, Volume& volume, std::size_t length_bytes,
                      std::uint64_t offset_bytes = 0) {
  TextRequest request(Operation::kRead, std::string(length_bytes, '?'), offset_bytes);
  EXPECT_EQ(run_request(context, volume, request), StatusCode::kOk);
  return request.text;
}

auto throws_code(StatusCode code) { return Throws<Error>(Property(&Error::get_code, code)); }

std::vector<std::string> list_batch_names() {
  std::vector<std::string> names;
  while (names.size() < 20) names.push_back("batch-" + std::to_string(names.size()));
  return names;
}

class CppApiTest : public testing::Test {
 protected:
  Client client_;
  IoContext context_{client_};
};

TEST_F(CppApiTest, UnalignedWriteAcrossStripesSurvivesReattach) {
  std::string text;
  while (text.size() < 300'000) text += std::to_string(text.size());
  {
    Volume volume = context_.attach("data");
    ASSERT_EQ(write_text(context_, volume, text, 777), StatusCode::kOk);
  }
  Volume volume = context_.attach("data");
  EXPECT_TRUE(read_text(context_, volume, text.size(), 777) == text);
  EXPECT_EQ(write_text(context_, volume, "x", volume.get_size_bytes()),
            StatusCode::kInvalidArgument);
}

// test_native_api.py changes the cap and then the size, once the volume is attached.
TEST_F(CppApiTest, AttachedVolumeFollowsAnUpdateAndAResize) {
  Volume volume = context_.attach("changed");
  while (volume.get_size_bytes() < (2 << 20)) context_.wait(10ms);
  EXPECT_EQ(volume.get_qos().limit_iops, 100);

  const auto start_time = std::chrono::steady_clock::now();
  ASSERT_EQ(write_text(context_, volume, "added", 1 << 20), StatusCode::kOk);
  for (int count = 0; count < 105; ++count)
    EXPECT_EQ(read_text(context_, volume, 5, 1 << 20), "added");
  EXPECT_GT(std::chrono::steady_clock::now() - start_time, 1s);
}

TEST_F(CppApiTest, HolderTakesSnapshotsAndReadsTheirDifference) {
  Volume volume = context_.attach("parent");
  ASSERT_EQ(write_text(context_, volume, "first"), StatusCode::kOk);
  volume.create_snapshot("first");
  ASSERT_EQ(write_text(context_, volume, "second", 8192), StatusCode::kOk);
  volume.create_snapshot("second");
  ASSERT_EQ(write_text(context_, volume, "latest", 8192), StatusCode::kOk);
  EXPECT_THAT([&] { volume.create_snapshot("first"); }, throws_code(StatusCode::kConflict));

  Volume snapshot = context_.attach("parent@second");
  EXPECT_TRUE(snapshot.is_read_only());
  EXPECT_EQ(read_text(context_, snapshot, 6, 8192), "second");
  EXPECT_EQ(write_text(context_, snapshot, "x"), StatusCode::kInvalidArgument);

  TextRequest request(Operation::kBlockStatus, std::string(12'288, '?'));
  request.base_snapshot_id = snapshot.get_base_snapshots().at(0).id;
  ASSERT_EQ(run_request(context_, snapshot, request), StatusCode::kOk);
  EXPECT_EQ(request.extents, (std::vector<VolumeExtent>{{8192, false, false}, {4096, true, true}}));
}

TEST_F(CppApiTest, ForcedTakeoverFencesTheFirstHolder) {
  Volume first = context_.attach("takeover");
  ASSERT_EQ(write_text(context_, first, "first"), StatusCode::kOk);

  Client second_client;
  IoContext second_context(second_client);
  EXPECT_THAT([&] { second_context.attach("takeover"); }, throws_code(StatusCode::kConflict));
  Volume second = second_context.attach("takeover", {.is_forced = true});

  EXPECT_EQ(write_text(context_, first, "stale"), StatusCode::kFenced);
  first.detach();  // Must leave the second lease alone.
  EXPECT_THAT([&] { context_.attach("takeover"); }, throws_code(StatusCode::kConflict));
  EXPECT_EQ(read_text(second_context, second, 5), "first");
  EXPECT_EQ(write_text(second_context, second, "later"), StatusCode::kOk);
}

TEST_F(CppApiTest, DetachCompletesAcceptedRequestsAndRefusesLaterOnes) {
  Volume volume = context_.attach("data", {.request_count_max = 1});
  TextRequest accepted(Operation::kWrite, "accepted");
  TextRequest refused(Operation::kWrite, "refused");
  ASSERT_TRUE(volume.submit(accepted).is_ok());
  const Status status = volume.submit(refused);
  EXPECT_EQ(status.code, StatusCode::kBusy);
  EXPECT_GT(status.retry_delay, 0us);

  volume.detach();
  EXPECT_EQ(accepted.code, StatusCode::kOk);
  EXPECT_EQ(volume.submit(refused).code, StatusCode::kDetached);
  volume.detach();
  EXPECT_EQ(refused.code, std::nullopt);
}

// Only a later step sends what a callback submits, so a call of one step always leaves work.
TEST_F(CppApiTest, CallAfterAPauseLeavesNoWork) {
  Volume volume = context_.attach("data");
  const auto has_work_after_call = [&](const std::function<void()>& call) {
    TextRequest first(Operation::kRead, "?");
    TextRequest second(Operation::kRead, "?");
    bool is_second_accepted = false;
    first.callback = [&] { is_second_accepted = volume.submit(second).is_ok(); };
    while (!volume.submit(first).is_ok()) context_.wait(1ms);
    while (!first.code) {
      std::this_thread::sleep_for(25ms);
      call();
    }
    const bool has_work = context_.poll();
    while (is_second_accepted && !second.code) context_.wait(1s);
    return has_work || !is_second_accepted;
  };
  const std::vector<std::function<void()>> calls{[&] { context_.poll(); },
                                                 [&] { context_.wait(1ms); }};
  // A reply may arrive just after the call, or the thread may lose its CPU during it.
  constexpr int kAttemptCountMax = 100;
  for (const auto& call : calls) {
    int attempt_count = 0;
    while (attempt_count < kAttemptCountMax && has_work_after_call(call)) ++attempt_count;
    EXPECT_LT(attempt_count, kAttemptCountMax);
  }
}

TEST_F(CppApiTest, FailedBatchAttachReleasesItsOtherLeases) {
  std::vector<std::string> names = list_batch_names();
  names.emplace_back("missing");
  EXPECT_THAT([&] { context_.attach_all(names); }, throws_code(StatusCode::kNotFound));

  names.pop_back();
  std::vector<Volume> volumes = context_.attach_all(names);
  EXPECT_THAT(volumes, testing::SizeIs(names.size()));
  for (std::size_t index = 0; index < volumes.size(); ++index) {
    EXPECT_EQ(volumes[index].get_name(), names[index]);
  }
  context_.detach_all(volumes);
}

TEST_F(CppApiTest, ThreadsShareOneClient) {
  const std::vector<std::string> names = list_batch_names();
  std::vector<std::jthread> threads;
  for (const std::string& name : std::span(names).first(4)) {
    threads.emplace_back([&] {
      IoContext context(client_);
      Volume volume = context.attach(name);
      EXPECT_EQ(write_text(context, volume, name), StatusCode::kOk);
      EXPECT_EQ(read_text(context, volume, name.size()), name);
    });
  }
}

TEST_F(CppApiTest, ControlOperationsAreRefusedInsideACompletion) {
  Volume volume = context_.attach("data");
  TextRequest request(Operation::kRead, "?");
  request.callback = [&] {
    EXPECT_THAT([&] { volume.detach(); }, throws_code(StatusCode::kInvalidArgument));
    EXPECT_THAT([&] { context_.attach("takeover"); }, throws_code(StatusCode::kInvalidArgument));
  };
  EXPECT_EQ(run_request(context_, volume, request), StatusCode::kOk);
}

TEST_F(CppApiTest, WaitEndsAtItsTimeoutOrOnWake) {
  EXPECT_FALSE(context_.poll());
  EXPECT_FALSE(context_.wait(1ms));
  const std::jthread waker([&] { context_.wake(); });
  EXPECT_TRUE(context_.wait(std::chrono::nanoseconds::max()));
}

TEST_F(CppApiTest, OnlyWaitConsumesAWake) {
  context_.wake();
  context_.poll();
  EXPECT_TRUE(context_.wait(1ms));
  EXPECT_FALSE(context_.wait(1ms));

  context_.wake();
  context_.attach("data").detach();
  while (context_.poll()) {
  }
  EXPECT_TRUE(context_.wait(0ms));
}

}  // namespace
}  // namespace keel
