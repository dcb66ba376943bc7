#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/base/object_pool.h"
#include "common/io/network.h"
#include "front_ends/exports/flow_control.h"
#include "front_ends/exports/reply_batch.h"
#include "front_ends/exports/reply_gate.h"
#include "front_ends/exports/server.h"
#include "front_ends/nbd/command.h"
#include "front_ends/nbd/negotiation.h"
#include "front_ends/nbd/writer_exclusion.h"

namespace keel::nbd {

class Connection;

// What the connections of one export share.
struct ExportContext {
  exports::Server& server;
  exports::Task& task;  // Serves ready_connections.
  std::string name;
  exports::Volume& volume;
  exports::FlowControl flow_control{server, volume};
  exports::ReplyGate reply_gate{server.get_timers()};
  WriterExclusion writer_exclusion;
  ObjectPool<Command> commands;
  IntrusiveList<Connection, Connection> ready_connections;
  // The connection that was found alive after the last input of any other. It is only compared.
  const Connection* verified_connection = nullptr;
};

// One client's socket: the handshake, then the stream of requests and replies. Small messages pass
// through an input and an output buffer, so that one system call carries many. Large payloads go
// directly between the socket and their Command.
class Connection : public ListNode<Connection>,
                   private exports::FlowControl::Account,
                   private exports::ReplyGate::Waiter,
                   private WriterExclusion::Member,
                   private io::SocketObserver,
                   private CommandObserver {
 public:
  Connection(ExportContext& context, std::unique_ptr<io::Socket> socket, bool is_read_only);

  // Sends and receives at most one slice each. Returns the cost of the work, in bytes.
  std::size_t serve(std::size_t slice_bytes);

  // Stops all transfers. Commands that the volume has accepted still run, without a reply. The
  // socket closes after them, so that no write takes effect once the client has seen the end.
  void close();

  // Continues a handshake that waits for Volume::is_size_recorded.
  void resume_handshake();

  bool is_read_only() const { return negotiation_.get_extensions().is_read_only; }

  // Whether the connection has ended and no command refers to it, so that it can be destroyed.
  bool is_finished() const;

 private:
  // Lets a slice of payload and its headers share one system call.
  static constexpr std::size_t kHeaderAllowanceBytes = 4 << 10;

  enum class InputState : std::uint8_t {
    kRunnable,    // The buffered input may allow progress.
    kIncomplete,  // Needs bytes from the socket.
    kBlocked,     // Needs the output to drain, a permission, or the end of split_command_.
    kEnded,
  };

  // A write whose payload is being received. If it has an error, the payload is skipped.
  struct IncomingWrite {
    Command* command = nullptr;
    std::size_t remaining_bytes = 0;
    std::optional<CommandError> error;
  };

  void wake() override;
  bool may_submit(const exports::Command& command) override;
  void reset_verification() override { context_.verified_connection = nullptr; }
  void on_submission(const exports::Command& command) override;
  bool is_negotiated() const override;
  bool has_hung_up() const override { return socket_ == nullptr || socket_->has_hung_up(); }
  void on_replacement() override;
  void on_readable() override;
  void on_writable() override;
  void on_reply(Command& command) override;
  void on_resubmission(Command& command) override;

  std::size_t receive_slice(std::size_t slice_bytes);
  std::size_t parse_input(std::size_t slice_bytes);
  InputState parse_handshake();
  InputState parse_request();
  InputState parse_write_payload();
  void start_command(Command& command, const std::optional<CommandError>& error);
  void end_input();
  void update_read_interest();

  std::size_t send_slice(std::size_t slice_bytes);
  io::TransferResult send_bytes(Bytes bytes);
  void fill_output(std::size_t size_bytes_max);
  bool has_released_reply();
  void consume_reply(std::size_t byte_count);
  void copy_handshake_output();
  bool has_output() const { return !output_.empty() || !replies_.empty(); }
  bool can_send();

  void log_exclusion(const char* reason) const;
  void destroy_command(Command& command);

  ExportContext& context_;
  std::unique_ptr<io::Socket> socket_;
  std::unique_ptr<io::Socket> retired_socket_;  // Takes socket_ at close().
  Negotiation negotiation_;
  Timer negotiation_timer_;
  Timer admission_timer_{[this] { wake(); }};  // Repeats WriterExclusion::admit_write.

  InputState input_state_ = InputState::kIncomplete;
  bool is_readable_ = false;
  bool has_read_interest_ = true;
  Bytes input_;  // The unparsed part of input_storage_.
  IncomingWrite incoming_write_;
  // Has several pieces. Later requests wait, so that they and their replies follow all of it.
  const Command* split_command_ = nullptr;

  bool is_writable_ = true;
  TimePoint blocked_time_ = kNever;  // When the last send found the socket full.
  Bytes output_;                     // The unsent part of output_storage_.
  IntrusiveList<Command> replies_;
  bool is_first_reply_released_ = false;  // It has passed the ReplyGate.
  exports::ReplyBatch reply_batch_{[this] { wake(); }};

  std::array<std::byte, exports::kLongSliceBytes + kHeaderAllowanceBytes> input_storage_;
  std::array<std::byte, exports::kLongSliceBytes + kHeaderAllowanceBytes> output_storage_;
};

}  // namespace keel::nbd
