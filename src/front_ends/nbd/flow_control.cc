#include "front_ends/nbd/flow_control.h"

#include <algorithm>

namespace keel::nbd {
namespace {

// With it, the memory limits also bound the number of commands: 512 for a connection. More would
// only wait here, and libnbd searches all unanswered ones for each reply
// (journal/sustained-overload.md).
constexpr std::size_t kChargeBytesMin = 16 << 10;

std::size_t get_charge_bytes(std::size_t payload_bytes) {
  return std::bit_ceil(std::max<std::size_t>(payload_bytes, kChargeBytesMin));
}

}  // namespace

FlowControl::FlowControl(Server& server, Volume& volume)
    : server_(server),
      volume_(volume),
      memory_(server.get_memory_budget(), [this] { wake_next_memory_waiter(); }),
      retry_timer_([this] { retry_deferred_commands(); }) {}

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
                          memory_.request_memory(get_charge_bytes(payload_bytes)))) {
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

void FlowControl::cancel_reservation(Account& account) {
  if (!memory_waiters_.empty() && &memory_waiters_.front() == &account) memory_.stop_waiting();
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
    if (const auto error = command.validate_again(volume_)) {
      command.fail(*error);
    } else if (!try_submit(account, command)) {
      return account.deferred_commands_.push_front(command);
    }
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
      account.may_submit() ? volume_.submit(command) : Status{StatusCode::kDetached};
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

void FlowControl::wake_next_memory_waiter() {
  if (!memory_waiters_.empty() &&
      memory_.get_used_bytes() < server_.get_options().export_memory_bytes_max) {
    memory_waiters_.front().wake();
  }
}

}  // namespace keel::nbd
