#pragma once

#include <optional>

#include "common/base/prefetch.h"
#include "data_plane/rpc/multiplexer.h"
#include "data_plane/rpc/replay_window.h"

namespace keel::rpc {

enum class ReceiveResult { kAccepted, kForged, kReplayed, kViolation };

// What both ends of a connection do alike: they authenticate and number packets, acknowledge them,
// and fill them with the fragments of messages.
class alignas(kCacheLineBytes) Connection : private MessageReceiver::Sink,
                                            public ListNode<OutputTag> {
 public:
  // A lone exchange touches this much of a ClientConnection or a ServerConnection, and its key.
  static constexpr std::size_t kHotBytes = 11 * kCacheLineBytes;

  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  [[gnu::always_inline]] void prefetch() const { prefetch_bytes(this, kHotBytes); }

  std::uint32_t get_id() const { return id_; }
  // The largest packet that the connection sends at present.
  std::size_t get_packet_bytes() const { return packet_bytes_; }
  bool uses_tcp() const { return multiplexer_.is_stream(path_); }

 protected:
  // What an authentic, new packet has shown.
  struct Arrival {
    const PacketHeader& header;
    const Path& source;
    bool is_newest = false;
    bool follows_gap = false;
    MessageSender::AckResult ack;
  };

  Connection(Multiplexer& multiplexer, Role role);
  ~Connection() override;

  // Starts to use `secret` with new packet numbers. The key must not have been used before.
  void start_session(const PacketKey::Secret& secret, std::uint32_t peer_id, const Path& path);
  // Drops all messages, and takes a new id, so that late packets find no connection.
  void end_session();

  // Authenticates and decrypts `packet`, and changes nothing else. Returns its whole number, or
  // nothing if it is forged.
  std::optional<std::uint64_t> open_packet(const PacketHeader& header, MutableBytes packet);
  // `opened_number` is the result of open_packet in this session. Counts every result but
  // kAccepted.
  ReceiveResult receive_packet(const PacketHeader& header, Bytes packet, const Path& source,
                               std::optional<std::uint64_t> opened_number);
  // The message waits for up to `slack`, which replaces that of `options`.
  MessageId send_message(HeadParts head, const Buffer& data, const SendOptions& options,
                         Duration slack);
  // Sends a packet without fragments at once, padded to `packet_bytes`. Returns its tag.
  Tag send_control_packet(PacketType type, const Path& path, std::size_t packet_bytes = 0,
                          std::uint8_t flags = 0);
  // Has the peer's packets acknowledged without waiting for a message to carry that.
  void request_ack();
  // Call it after a change that may allow output.
  void schedule_output();

  TimePoint get_time() const { return multiplexer_.get_time(); }
  PacketKey& get_key() { return key_; }
  // Half of the key's limit leaves days to replace it.
  bool is_key_exhausted() const {
    return next_packet_number_ + received_packets_.get_end() >= PacketKey::kPacketCountMax / 2;
  }
  bool waits_for_slack() const { return waits_for_slack_; }
  bool is_ack_due() const { return is_ack_due_; }
  bool has_unacknowledged_input() const { return has_unacknowledged_input_; }
  bool has_missing_packets() const { return !received_packets_.get_ranges().empty(); }
  std::uint64_t get_held_bytes() const {
    return sender_.get_held_bytes() + receiver_.get_held_bytes() +
           received_packets_.get_ranges().size() * sizeof(NumberSet::Range);
  }

  // Called before the packet's messages are delivered.
  virtual void on_arrival(const Arrival& arrival) = 0;
  // Some of the peer's packets have been found lost.
  virtual void on_missing_packets(std::uint32_t /*packet_count*/) {}
  // Sets the fields whose meaning depends on the role.
  virtual void complete_header(PacketHeader& header) = 0;
  // Called once in kSweepInterval. It may destroy the connection.
  virtual void on_sweep() = 0;

  Multiplexer& multiplexer_;
  Path path_;
  MessageSender sender_;
  std::uint16_t packet_bytes_ = kBasePacketBytes;

 private:
  friend class Multiplexer;

  // A lone exchange does not touch them.
  struct ColdState {
    explicit ColdState(Connection& connection);

    Timer slack_timer;
    Timer loss_timer;
    Duration slack{};  // The lowest of the messages since the output was last empty.
  };

  void detect_losses();
  bool read_acknowledgment(const PacketHeader& header, Bytes& body, MessageSender::AckResult& ack);
  std::size_t get_burst_packet_count() const;
  bool has_full_burst() const;
  void end_slack();
  // Sends all prompt output. If `includes_bulk` is set, bulk output fills the rest of the first
  // burst, and otherwise only that of the last packet. Returns the bytes.
  std::size_t send_packets(bool includes_bulk);
  PacketHeader start_header(PacketType type);
  static void write_ack_ranges(std::span<const NumberSet::Range> ranges, PacketHeader& header,
                               MutableBytes& space);
  Tag finish_packet(PacketHeader& header, MutableBytes packet, io::PacketPort& port,
                    const DeferredCopies& copies = {});

  const Role role_;
  bool is_ack_due_ = false;
  bool has_unacknowledged_input_ = false;
  bool waits_for_slack_ = false;  // All unsent messages have slack, and none has used it up.
  OutputClass output_class_ = OutputClass::kPrompt;  // Of the list that the connection is in.
  PacketKey key_;
  std::uint32_t id_;
  std::uint32_t peer_id_ = 0;
  std::uint64_t next_packet_number_ = kFirstNumber;
  ReplayWindow received_packets_;
  MessageReceiver receiver_;
  const std::unique_ptr<ColdState> cold_;
};

}  // namespace keel::rpc
