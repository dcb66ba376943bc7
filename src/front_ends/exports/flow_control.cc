#include "front_ends/exports/flow_control.h"

#include <algorithm>
#include <bit>

namespace keel::exports {
namespace {

// With it, the memory limits also bound the number of commands: 512 for a connection. More would
// only wait here, and libnbd searches all unanswered ones for each reply
// (journal/sustained-overload.md).
constexpr std::size_t kChargeBytesMin = 16 << 10;

// MemoryBudget wakes only an export that has borrowed nothing.
constexpr Duration kMemoryRetryDelay = 50ms;
// After waiting this long for shared memory, an export splits its requests for kSplitDuration. Then
// it queues again, because busy exports leave room only for one that does.
constexpr Duration kMemoryTimeout = 250ms;
constexpr Duration kSplitDuration = 10s;

std::size_t get_charge_bytes(std::size_t payload_bytes) {
  return std::bit_ceil(std::max<std::size_t>(payload_bytes, kChargeBytesMin));
}

}  // namespace

FlowControl::FlowControl(Server& server, Volume& volume)
    : server_(server),
      volume_(volume),
      memory_(server.get_memory_budget(), [this] { wake_next_memory_waiter(); }),
      retry_timer_([this] { retry_deferred_commands(); }),
      memory_timer_([this] {
        for (Account& account : memory_waiters_) account.wake();
      }) {}

bool FlowControl::try_reserve(Account& account, std::size_t payload_bytes) {
  const ServerOptions& options = server_.get_options();
  ListNode<MemoryTag>& waiter = account;
  if (!account.deferred_commands_.empty() ||
      account.memory_bytes_ >= options.connection_memory_bytes_max) {
    // It cannot use its position in the queue, and must not block the waiters behind it.
    cancel_reservation(account);
    return false;
  }
  // One small command is always allowed, so connections that do not read their replies cannot stop
  // the export's other connections.
  const bool is_guaranteed = !account.has_commands() && payload_bytes <= kChunkBytes;
  const bool is_next = memory_waiters_.empty() || &memory_waiters_.front() == &account;
  if (!is_guaranteed && !(is_next && memory_.get_used_bytes() < options.export_memory_bytes_max &&
                          request_memory(get_charge_bytes(payload_bytes)))) {
    if (!waiter.is_linked()) memory_waiters_.push_back(account);
    return false;
  }
  account.memory_bytes_ += get_charge_bytes(payload_bytes);
  memory_.charge(get_charge_bytes(payload_bytes));
  cancel_reservation(account);
  return true;
}

void FlowControl::release(Account& account, std::size_t payload_bytes) {
  account.memory_bytes_ -= get_charge_bytes(payload_bytes);
  memory_.release(get_charge_bytes(payload_bytes));
  wake_next_memory_waiter();
}

bool FlowControl::should_split_request(const Account& account) const {
  return !account.has_commands() && server_.get_timers().get_time() < split_deadline_;
}

void FlowControl::cancel_reservation(Account& account) {
  if (!memory_waiters_.empty() && &memory_waiters_.front() == &account) {
    memory_.stop_waiting();
    refusal_time_ = kNever;
  }
  account.ListNode<MemoryTag>::unlink();
  wake_next_memory_waiter();
}

void FlowControl::submit(Account& account, Command& command) {
  if (submission_waiters_.empty() && try_submit(account, command)) return;
  if (account.deferred_commands_.empty()) submission_waiters_.push_back(account);
  account.deferred_commands_.push_back(command);
}

void FlowControl::retry_deferred_commands() {
  while (!submission_waiters_.empty()) {
    Account& account = submission_waiters_.front();
    Command& command = take_front(account.deferred_commands_);
    if (!command.fail_if_invalid(volume_) && !try_submit(account, command))
      return account.deferred_commands_.push_front(command);
    submission_waiters_.pop_front();
    if (account.deferred_commands_.empty()) {
      account.wake();
    } else {
      submission_waiters_.push_back(account);
    }
  }
}

// Returns false if the volume is busy. Any other refusal completes the command.
bool FlowControl::try_submit(Account& account, Command& command) {
  const Status status =
      account.may_submit(command) ? volume_.submit(command) : Status{StatusCode::kDetached};
  if (status.code == StatusCode::kBusy) {
    account.reset_verification();
    schedule_retry(server_.get_timers(), retry_timer_, status);
    return false;
  }
  if (status.is_ok()) {
    account.on_submission(command);
  } else {
    command.on_completion(status);
  }
  return true;
}

bool FlowControl::request_memory(std::size_t size_bytes) {
  if (memory_.request_memory(size_bytes)) return true;
  TimerQueue& timers = server_.get_timers();
  const TimePoint now = timers.get_time();
  refusal_time_ = std::min(refusal_time_, now);
  if (now - refusal_time_ >= kMemoryTimeout) split_deadline_ = now + kSplitDuration;
  // The first export in the budget's queue keeps all others from borrowing.
  if (now < split_deadline_) memory_.stop_waiting();
  timers.schedule(memory_timer_, now + kMemoryRetryDelay);
  return false;
}

void FlowControl::wake_next_memory_waiter() {
  if (!memory_waiters_.empty() &&
      memory_.get_used_bytes() < server_.get_options().export_memory_bytes_max) {
    memory_waiters_.front().wake();
  }
}

}  // namespace keel::exports
