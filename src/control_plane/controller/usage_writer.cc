#include "control_plane/controller/usage_writer.h"

#include "common/base/wake_signal.h"
#include "common/logging/log.h"

namespace keel::controller {
namespace {

constexpr Duration kWriteInterval = 1s;

void write_changes(const std::stop_token& stop, Database& database, UsageQueue& queue) {
  std::vector<UsageChange> changes;
  while (!stop.stop_requested()) {
    WakeSignal{}.wait_for(stop, kWriteInterval);
    if (changes.empty()) changes = queue.take_changes(BootClock::now());
    if (changes.empty()) continue;
    try {
      database.execute_request(
          [&](const Context& context) { return plan_usage_changes(context, changes); }, {});
      changes.clear();
    } catch (const Error& error) {
      // LeaderLoop already warns that etcd is unavailable.
      logging::log_debug("the write of usage failed, and is retried", {{"error", error.what()}});
    }
  }
}

}  // namespace

UsageWriter::UsageWriter(Database& database, UsageQueue& queue)
    : thread_(write_changes, std::ref(database), std::ref(queue)) {}

}  // namespace keel::controller
