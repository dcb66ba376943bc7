#pragma once

#include <cstddef>

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "front_ends/exports/server.h"
#include "front_ends/exports/volume.h"

namespace keel::exports {

// A client's request, which may have to wait while the volume is busy.
class Command : public Request, public ListNode<> {
 public:
  // For a command that has waited, during which the volume's size may have become current. Fails
  // the command and returns true if it is invalid now.
  virtual bool fail_if_invalid(const Volume& volume) = 0;
};

// What the connections of one export compete for: memory for their requests, and the volume's
// queue. The protocols have no busy error, so a connection that gets neither stops reading its
// socket. Waiting connections are served in FIFO order, one request each, so none starves.
class FlowControl {
 public:
  struct MemoryTag;
  struct SubmissionTag;

  // The state of one connection.
  class Account : public ListNode<MemoryTag>, public ListNode<SubmissionTag> {
   public:
    virtual ~Account() = default;

    // The reason why the connection had to stop may be gone.
    virtual void wake() = 0;
    // Returns false if the connection has ended, so that `command` could follow a later one's.
    virtual bool may_submit(const Command& command) = 0;
    // A command must wait, so the next may_submit() cannot rely on an earlier result.
    virtual void reset_verification() = 0;
    // The volume has accepted `command`.
    virtual void on_submission(const Command& command) = 0;

    bool has_commands() const { return memory_bytes_ > 0; }

   private:
    friend class FlowControl;

    std::size_t memory_bytes_ = 0;
    IntrusiveList<Command> deferred_commands_;
  };

  FlowControl(Server& server, Volume& volume);

  // Charges `account` for a new command. If it returns false, try again after release() of the same
  // account or after Account::wake.
  bool try_reserve(Account& account, std::size_t payload_bytes);
  void release(Account& account, std::size_t payload_bytes);

  // Whether `account` should transfer its next request in pieces of kChunkBytes, for which
  // try_reserve succeeds, because other exports keep the shared memory.
  bool should_split_request(const Account& account) const;

  // Gives up the position of `account` among those that wait for memory.
  void cancel_reservation(Account& account);

  // Submits `command` to the volume: now, or as soon as the volume is not busy.
  void submit(Account& account, Command& command);

  // Submits the commands that the volume had refused, until it is busy again.
  void retry_deferred_commands();

 private:
  bool try_submit(Account& account, Command& command);
  bool request_memory(std::size_t size_bytes);
  void wake_next_memory_waiter();

  Server& server_;
  Volume& volume_;
  MemoryBudget::Share memory_;  // Waits on behalf of the first of memory_waiters_.
  IntrusiveList<Account, MemoryTag> memory_waiters_;
  IntrusiveList<Account, SubmissionTag> submission_waiters_;
  Timer retry_timer_;
  Timer memory_timer_;
  TimePoint refusal_time_ = kNever;  // When memory_ first refused the first of memory_waiters_.
  TimePoint split_deadline_;         // Requests do not wait for memory_ until then.
};

}  // namespace keel::exports
