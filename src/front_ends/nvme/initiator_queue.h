#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "common/base/intrusive_list.h"
#include "front_ends/nvme/pdu.h"

namespace keel::nvme {

// A host's end of one connection, for the benchmark and the tests. Its owner calls poll() while it
// is in the list of ready queues. The end of the connection completes all commands with
// kHostPathError.
class InitiatorQueue : public ListNode<>, private io::SocketObserver {
 public:
  using Callback = std::function<void(const Completion&)>;
  using ReadyList = IntrusiveList<InitiatorQueue>;

  // Starts the initialization of the connection. `ready_queues` must outlive the queue.
  InitiatorQueue(std::unique_ptr<io::Socket> socket, ReadyList& ready_queues, std::uint8_t digests);

  // Sets the command_id and the descriptor. `data` is the source or the destination, and must
  // outlive the command. The callback runs in poll(), and may submit.
  void submit(const Submission& submission, MutableBytes data, Callback callback);
  // Transfers what the socket allows without blocking.
  void poll();

  // Longer data of later commands is sent when the controller asks for it.
  void set_capsule_data_limit(std::size_t size_bytes) { capsule_data_bytes_max_ = size_bytes; }
  // While it is false, replies stay in the socket.
  void set_receiving(bool is_receiving);
  bool is_closed() const { return socket_ == nullptr; }

 private:
  struct Entry {
    Submission submission;
    MutableBytes data;
    Callback callback;  // Empty for an unused entry.
  };

  void on_readable() override;
  void on_writable() override { link_once(ready_queues_, *this); }

  void start_commands();
  void append_output(const Message& message);
  void send_output();
  void receive_input();
  // Returns false if the PDU violates the protocol.
  bool handle_pdu(const Pdu& pdu);
  void send_requested_data(DataHeader header, Bytes data);
  void complete_command(const Completion& completion);
  void fail_commands();

  std::unique_ptr<io::Socket> socket_;
  ReadyList& ready_queues_;
  PduFormat format_;
  std::size_t capsule_data_bytes_max_ = kAdminDataBytesMax;
  std::size_t host_data_bytes_max_ = 0;  // Of a PDU. Zero until the connection is initialized.
  bool is_readable_ = false;
  bool is_receiving_ = true;

  std::deque<Entry> unsent_entries_;
  std::array<Entry, kQueueDepthMax - 1> entries_;  // By command_id.
  std::vector<std::uint16_t> free_ids_;

  std::vector<std::byte> output_;
  std::size_t sent_bytes_ = 0;
  static constexpr std::size_t kInputBytes = kDataBytesMax + kPduOverheadBytesMax;
  std::unique_ptr<std::array<std::byte, kInputBytes>> input_ =
      std::make_unique_for_overwrite<std::array<std::byte, kInputBytes>>();
  std::size_t input_bytes_ = 0;
};

}  // namespace keel::nvme
