#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "common/base/object_pool.h"
#include "front_ends/exports/reply_batch.h"
#include "front_ends/exports/reply_gate.h"
#include "front_ends/exports/server.h"
#include "front_ends/nvme/command.h"
#include "front_ends/nvme/controller.h"

namespace keel::nvme {

class Connection;

// What the connections of one export share.
struct ExportContext {
  exports::Server& server;
  exports::Task& task;  // Serves ready_connections.
  exports::Volume& volume;
  Subsystem subsystem;
  std::function<void(const Controller&)> close_io_queues;
  exports::FlowControl flow_control{server, volume};
  exports::ReplyGate reply_gate{server.get_timers()};
  ObjectPool<Command> commands;
  IntrusiveList<Connection, Connection> ready_connections;
};

// One queue of a controller, from the response to its Connect command. It handles only whole PDUs,
// and stops reading while the next one's command has no memory.
class Connection : public ListNode<Connection>,
                   private exports::FlowControl::Account,
                   private exports::ReplyGate::Waiter,
                   private io::SocketObserver,
                   private CommandObserver {
 public:
  Connection(ExportContext& context, std::shared_ptr<Controller> controller,
             std::unique_ptr<io::Socket> socket, const ConnectRequest& request);

  // Sends and receives at most one slice each. Returns the cost of the work, in bytes.
  std::size_t serve(std::size_t slice_bytes);
  void wake() override;

  // Stops all transfers, and submits nothing more. Commands that the volume has accepted still run,
  // without a reply, and the socket closes after them. An admin queue also ends its association.
  void close();

  const std::shared_ptr<Controller>& get_controller() const { return controller_; }
  std::uint16_t get_queue_id() const { return queue_id_; }
  bool is_open() const { return is_open_; }
  // Whether it is closed and no command refers to it, so that it can be destroyed.
  bool is_finished() const { return !is_open_ && command_count_ == 0; }

 private:
  // Lets a slice of data and its headers share one system call.
  static constexpr std::size_t kHeaderAllowanceBytes = 4 << 10;

  enum class InputState : std::uint8_t {
    kRunnable,    // The buffered input may allow progress.
    kIncomplete,  // Needs bytes from the socket.
    kBlocked,     // Needs a reply to leave, or FlowControl's permission; or it is closed.
  };

  bool may_submit(const exports::Command& /*command*/) override { return is_open_; }
  void reset_verification() override {}
  void on_submission(const exports::Command& /*command*/) override {}
  void on_readable() override;
  void on_writable() override;
  void on_reply(Command& command) override;
  void on_resubmission(Command& command) override;

  std::size_t receive_slice(std::size_t slice_bytes);
  std::size_t parse_input(std::size_t slice_bytes);
  InputState parse_next_pdu();
  void update_read_interest();

  // Each returns whether the PDU is consumed. Otherwise it has had no effect, or ended the
  // connection.
  bool handle_command(const Submission& submission, Bytes capsule_data);
  bool handle_host_data(const DataHeader& header, Bytes data);
  bool execute_command(const Submission& submission, Bytes data);
  bool terminate(FatalError error);

  void execute_admin_command(const Submission& submission);
  void restart_keep_alive_timer();
  void request_host_data();
  void respond(std::uint16_t command_id, const AdminResponse& response);
  Command& create_command(std::uint16_t command_id, std::size_t payload_bytes);
  void destroy_command(Command& command);

  bool can_send();
  // Moves the first of replies_ to output_, unless the caps delay it.
  bool release_reply();
  void encode_reply(Command& command) const;
  std::size_t send_slice(std::size_t slice_bytes);

  ExportContext& context_;
  const std::shared_ptr<Controller> controller_;  // Shared by the queues of an association.
  std::unique_ptr<io::Socket> socket_;
  const PduFormat format_;
  const std::uint16_t queue_id_;
  const std::uint16_t queue_depth_;
  const bool has_flow_control_;
  bool is_open_ = true;
  std::uint16_t queue_head_ = 1;  // The Connect command was the first entry.
  std::size_t command_count_ = 0;
  Timer keep_alive_timer_{[this] { close(); }};

  InputState input_state_ = InputState::kIncomplete;
  bool is_readable_ = false;
  bool has_read_interest_ = true;
  Bytes input_;                    // The unparsed part of input_storage_.
  std::size_t missing_bytes_ = 0;  // Of its first PDU, as far as they are known.

  // The commands whose data is not in their capsule. Only the first is transferring, into memory of
  // its own, so no command waits for memory that one behind it in the stream has to release.
  std::deque<Submission> transfers_;
  std::vector<std::byte> transfer_data_;

  bool is_writable_ = true;
  TimePoint blocked_time_ = kNever;  // When the last send found the socket full.
  IntrusiveList<Command> replies_;
  IntrusiveList<Command> output_;  // These have passed the ReplyGate, and are encoded.
  std::size_t sent_bytes_ = 0;     // Of the first of output_.
  exports::ReplyBatch reply_batch_{[this] { wake(); }};

  std::array<std::byte, kDataBytesMax + kPduOverheadBytesMax + exports::kLongSliceBytes +
                            kHeaderAllowanceBytes>
      input_storage_;
};

}  // namespace keel::nvme
