#pragma once

#include <cstdint>
#include <memory>

#include "common/base/backoff.h"
#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/rpc/failure_detector.h"
#include "data_plane/transport/frames.h"
#include "data_plane/transport/health.h"
#include "data_plane/wire/messages.h"

namespace keel::transport {

class ConnectionPool;
class ShardConnection;

struct ChannelTarget {
  Endpoint endpoint;
  MemberId member_id{};
  wire::Capability capability;
  wire::Digest signature{};  // A pull has its ticket here.
  wire::PullScope pull_scope{};
};

// An observer may close its own channel in a callback, but no other, and may not destroy any.
class ChannelObserver {
 public:
  virtual ~ChannelObserver() = default;

  // Any reply, including the one to kOpen that makes the channel open.
  virtual void on_reply(const wire::Frame& frame) = 0;
  // The channel was open and is not any more. Its unanswered requests will never be answered.
  virtual void on_reset() = 0;
  // The result of get_health or is_slow may have changed. The observer hears of the start of kLate
  // only if the channel has unanswered requests, and may not hear of its end.
  virtual void on_health_change() = 0;
};

// A client's flow-controlled stream of requests to one member, in which only reads and listings
// overtake other requests. From open() to close(), it reconnects by itself.
class Channel : public ListNode<Channel> {
 public:
  Channel(ConnectionPool& pool, ChannelObserver& observer);
  ~Channel();

  // Calling it again with the same endpoint and member replaces the capability without a reset.
  void open(const ChannelTarget& target);
  void close();

  // Starts to load the connection into the cache.
  void prefetch() const;

  bool is_open() const { return is_open_; }
  Health get_health() const;
  // The holder's rpc::FailureDetector judges the connections of its members.
  rpc::ClientConnection* get_connection() const;
  void set_verdict(rpc::Verdict verdict);
  // Whether this shard has answered a probe that was sent during any present silence of `other`,
  // and after its own, or that silence is a stall anyway.
  bool has_overtaken(const Channel& other) const;
  // Whether the shard reports slow media or a throttled CPU.
  bool is_slow() const;
  Duration get_round_trip() const;
  // Like get_round_trip, but without any queue.
  Duration get_base_round_trip() const;
  // Returns how long recent packets have waited, mostly in the receive queue of a busy shard.
  Duration get_queue_delay() const { return get_round_trip() - get_base_round_trip(); }
  // See rpc::ClientConnection::needs_new_packet.
  bool needs_new_packet() const;
  // Returns the silence after which a prompt request makes the member late.
  Duration get_timeout() const;
  // Returns how long the device takes for a conforming read, or zero without a recent sample.
  Duration get_media_time() const;
  void record_media_time(Duration sample);
  std::uint32_t get_used_credit() const { return used_credit_; }
  // Returns the blocks that have recently waited in the shard's scheduler, for all its clients.
  std::uint32_t get_shard_backlog() const;
  // Bulk requests that wait for the network's window may hold all credit, so a request within the
  // reservation has some more.
  bool has_credit(bool is_reserved = false) const {
    const std::uint32_t window = credit_window_ + (is_reserved ? kChunkBlockCount : 0);
    return is_open_ && (used_credit_ < window || used_credit_ < window + get_path_credit());
  }

  // A further bulk write would only wait for the network's window, and the next prompt one would
  // take it past that window. A reply of this channel is then still due.
  bool is_congested() const;

  // Requires is_open(). The caller checks has_credit() before a request that moves data.
  // `data` must not change afterwards.
  void send(wire::FrameHeader header, std::initializer_list<Bytes> body = {},
            const Buffer& data = {});

 private:
  friend class ShardConnection;

  // Returns the blocks that the volume's reservation has in the network, and not in the shard.
  std::uint32_t get_path_credit() const;
  void send_open();
  void transmit(wire::FrameHeader header, std::initializer_list<Bytes> body, const Buffer& data);
  bool has_valid_proof(const wire::Frame& frame) const;
  // Returns false if the reply violates the protocol.
  bool handle_reply(const wire::Frame& frame);
  void handle_disconnect();
  void reset();

  ConnectionPool& pool_;
  ChannelObserver& observer_;
  ShardConnection* connection_ = nullptr;
  std::uint32_t id_ = 0;  // Zero until kOpen is sent. It changes with each reset.
  std::uint32_t used_credit_ = 0;
  std::uint32_t credit_window_ = wire::kCreditWindowMin;
  std::uint16_t saturation_slack_us_ = 0;  // From the last reply.
  bool is_open_ = false;
  bool is_refused_ = false;
  rpc::Verdict verdict_ = rpc::Verdict::kGood;
  rpc::MessageId last_ordered_request_;
  rpc::MessageId last_open_request_;  // A read needs the capability that preceded it.
  ChannelTarget target_;
  Backoff open_backoff_{10ms, 1s};
  Timer open_timer_;
};

}  // namespace keel::transport
