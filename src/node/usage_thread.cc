#include "node/usage_thread.h"

#include <set>

#include "common/reactor/thread.h"

namespace keel::node {
namespace {

constexpr Duration kRequestTimeout = 500ms;
// How long a controller that did not answer is skipped, if there is another.
constexpr Duration kRetryDelay = 5s;

}  // namespace

UsageThread::UsageThread(const NodeConfig& node, std::deque<ShardThread>& shards,
                         const std::vector<unsigned>& cpus)
    : shards_(shards),
      auditors_(create_auditors(node)),
      pending_usage_(shards.size()),
      stop_signal_(stop_request_.get_future()),
      thread_(reactor::start_thread_on_cpus("keel-usage", cpus, [this] { send_reports(); })) {}

UsageThread::~UsageThread() {
  stop_request_.set_value();
  for (Auditor& auditor : auditors_) auditor.client.cancel_calls();
}

std::deque<UsageThread::Auditor> UsageThread::create_auditors(const NodeConfig& node) {
  const auto& access = node.controller_access;
  std::deque<Auditor> auditors;
  for (const auto& url : std::set(access.controller_urls.begin(), access.controller_urls.end())) {
    auditors.emplace_back(api::ControlClientOptions{.controller_urls = {url},
                                                    .token = access.token,
                                                    .attempt_timeout = kRequestTimeout,
                                                    .retry_timeout = 0s,
                                                    .ca_file = access.ca_file});
  }
  return auditors;
}

void UsageThread::send_reports() {
  TimePoint collection_time;
  while (stop_signal_.wait_for(qos::kUsageReportInterval) == std::future_status::timeout) {
    const TimePoint start_time = std::exchange(collection_time, BootClock::now());
    std::vector<qos::LeaseUsage> leases = collect_usage();
    if (!leases.empty()) send_report(std::move(leases), start_time);
  }
}

// A shard's late answer is dropped, because it covers more time than the report states.
std::vector<qos::LeaseUsage> UsageThread::collect_usage() {
  std::vector<std::size_t> requested_indexes;
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    auto& pending = pending_usage_[index];
    if (pending.valid() && pending.wait_for(0s) != std::future_status::ready) continue;
    pending = shards_[index].request_usage();
    requested_indexes.push_back(index);
  }
  const auto deadline = std::chrono::steady_clock::now() + qos::kUsageReportInterval / 4;
  std::vector<qos::LeaseUsage> leases;
  for (const std::size_t index : requested_indexes) {
    if (pending_usage_[index].wait_until(deadline) != std::future_status::ready) continue;
    try {
      std::ranges::copy(pending_usage_[index].get(), std::back_inserter(leases));
    } catch (const std::future_error&) {
      // The shard failed before it could answer, and has reported that.
    }
  }
  return leases;
}

void UsageThread::send_report(std::vector<qos::LeaseUsage> leases, TimePoint start_time) {
  Auditor& auditor = *std::ranges::min_element(auditors_, {}, [&](const Auditor& candidate) {
    return std::max(candidate.retry_time, start_time);
  });
  const std::uint64_t start_time_us = (start_time.time_since_epoch() + auditor.clock_offset) / 1us;
  try {
    const qos::UsageReply reply = auditor.client.report_usage({start_time_us, std::move(leases)});
    auditor.clock_offset =
        std::chrono::microseconds{reply.time_us} - BootClock::now().time_since_epoch();
    if (reply.leases.empty()) return;
    for (ShardThread& shard : shards_) shard.restrict_leases(reply.leases);
  } catch (const Error&) {
    auditor.retry_time = BootClock::now() + kRetryDelay;  // HeartbeatThread logs an outage.
  }
}

}  // namespace keel::node
