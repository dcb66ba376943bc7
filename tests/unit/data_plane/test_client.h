#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "data_plane/client/engine.h"
#include "unit/data_plane/test_cluster.h"

namespace keel::data_plane_test {

inline bool is_filled(std::span<const std::byte> bytes, int fill) {
  return std::ranges::count(bytes, static_cast<std::byte>(fill)) == std::ssize(bytes);
}

struct TestRequest final : Request {
  void on_completion(Status status) override {
    code = status.code;
    completion_time = loop->get_time();
  }

  const simulation::EventLoop* loop = nullptr;
  std::vector<std::byte> bytes;
  std::optional<StatusCode> code;
  TimePoint completion_time;
};

// A client engine with one volume, which by default is clean when the constructor returns.
class TestClient final : private client::VolumeObserver {
 public:
  TestClient(TestCluster& cluster, const wire::Lease& lease,
             const client::VolumeOptions& options = {}, bool waits_until_clean = true)
      : cluster_(cluster),
        process_(cluster.loop),
        interface_(cluster.network, kClientHost),
        engine_(client::create_engine(interface_, cluster.engine_options)),
        volume_(engine_->attach(lease, options, *this)) {
    process_.add_poller(interface_);
    process_.add_poller(*engine_);
    interface_.handle_reset = [this] { engine_->reset_connections(); };
    if (waits_until_clean) wait_until_clean();
  }

  client::AttachedVolume& get_volume() { return *volume_; }
  qos::CoreScheduler& get_core_scheduler() { return engine_->get_core_scheduler(); }
  simulation::Process& get_process() { return process_; }

  // Runs one iteration in place of the process, which must be paused. Returns whether it had work.
  bool poll() {
    const TimePoint now = cluster_.loop.get_time();
    const bool has_events = interface_.poll(now);
    return engine_->poll(now) || has_events;
  }

  Status submit(Operation operation, std::uint64_t offset_bytes, std::uint64_t length_bytes,
                int fill = 0) {
    TestRequest& request = requests.emplace_back();
    request.loop = &cluster_.loop;
    request.operation = operation;
    request.offset_bytes = offset_bytes;
    request.length_bytes = length_bytes;
    if (operation == Operation::kRead || operation == Operation::kWrite) {
      request.bytes.assign(length_bytes, static_cast<std::byte>(fill));
      request.data = request.bytes.data();
    }
    const Status status = volume_->submit(request);
    if (!status.is_ok()) requests.pop_back();
    return status;
  }

  void wait_for_requests() {
    for (const TestRequest& request : requests) {
      ASSERT_TRUE(cluster_.loop.run_until([&] { return request.code.has_value(); }, 10s));
    }
  }

  TestRequest& run(Operation operation, std::uint64_t offset_bytes, std::uint64_t length_bytes,
                   int fill = 0) {
    EXPECT_EQ(submit(operation, offset_bytes, length_bytes, fill).code, StatusCode::kOk);
    EXPECT_TRUE(cluster_.loop.run_until([&] { return requests.back().code.has_value(); }, 10s));
    return requests.back();
  }

  void wait_until_clean() {
    const auto is_clean = [&] {
      return std::ranges::all_of(volume_->get_report().stripes, &wire::StripeReport::is_clean);
    };
    ASSERT_TRUE(cluster_.loop.run_until(is_clean, 10s));
  }

  std::deque<TestRequest> requests;
  std::vector<VolumeActivity> activities;

 private:
  void on_activity(const VolumeActivity& activity) override { activities.push_back(activity); }
  void on_volume_change() override {}

  TestCluster& cluster_;
  simulation::Process process_;
  simulation::NetworkInterface interface_;
  std::unique_ptr<client::Engine> engine_;
  std::unique_ptr<client::AttachedVolume> volume_;
};

}  // namespace keel::data_plane_test
