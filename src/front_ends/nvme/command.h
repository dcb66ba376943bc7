#pragma once

#include "front_ends/exports/flow_control.h"
#include "front_ends/exports/payload_pool.h"
#include "front_ends/nvme/pdu.h"

namespace keel::nvme {

// Returns the status of a command of an I/O queue, unless that is kSuccess and the volume fails it.
// `data` is what the host has sent.
CommandStatus validate_io_command(const Submission& submission, Bytes data,
                                  const exports::Volume& volume);
// Whether a valid command of an I/O queue has work for the volume.
bool needs_submission(const Submission& submission, Bytes data);
// Returns the size of the Payload of such a command.
std::size_t get_payload_bytes(const Submission& submission);

class Command;

class CommandObserver {
 public:
  virtual ~CommandObserver() = default;

  virtual void on_reply(Command& command) = 0;
  // The command's Request must be submitted again, for its next range.
  virtual void on_resubmission(Command& command) = 0;
};

// Something that a connection will answer: a Request to the volume, or a reply that needs none.
class Command : public exports::Command {
 public:
  // `observer` must outlive the command.
  Command(std::uint16_t command_id, exports::Payload payload, CommandObserver& observer)
      : completion{.command_id = command_id}, payload_(std::move(payload)), observer_(observer) {}

  // Makes it the Request of `submission`, for which needs_submission holds.
  void prepare_request(const Submission& submission, Bytes host_data);
  // Whether it is a Request, which counts against the memory limits and the caps.
  bool is_request() const { return data != nullptr || operation == Operation::kTrim; }

  bool fail_if_invalid(const exports::Volume& volume) override;
  void on_completion(Status status) override;
  void complete(CommandStatus status);

  MutableBytes get_payload() const { return payload_.get_bytes(); }
  // The data for the host, once it is complete.
  Bytes get_reply_data() const;

  Completion completion;
  Message reply;  // The connection encodes it when it is about to be sent.

 private:
  // Moves the Request to the next non-empty range of a deallocation. Returns false if there is
  // none.
  bool advance_range();

  exports::Payload payload_;
  CommandObserver& observer_;
  Bytes remaining_ranges_;  // In payload_.
};

}  // namespace keel::nvme
