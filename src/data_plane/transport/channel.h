#pragma once

#include <cstdint>
#include <memory>

#include "common/base/backoff.h"
#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/transport/connection.h"
#include "data_plane/transport/health_estimator.h"
#include "data_plane/transport/startup_window.h"
#include "data_plane/transport/traffic_class.h"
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
  // The result of get_health, is_slow or is_delayed may have changed. The observer does not hear of
  // the end of kLate or of a delay. It hears of the start of kLate, kStalled or a delay only if the
  // channel has unanswered requests.
  virtual void on_health_change() = 0;
};

// A client's ordered, flow-controlled stream of requests to one member. From open() to close(), it
// reconnects by itself, and moves to the connection of its TrafficClass without a reset.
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
  // HealthEstimator describes these four functions. Recording requires is_open().
  bool is_slow() const;
  Duration get_round_trip() const;
  Duration get_media_time() const;
  void record_media_time(Duration sample);
  // Returns the connection's round trip, or the age of an unanswered ping if that is higher.
  Duration get_delay() const;
  // Whether requests wait on a connection that is not silent, but whose ping is long overdue.
  bool is_delayed() const;
  std::uint32_t get_used_credit() const { return used_credit_; }
  // Returns the blocks that have recently waited in the shard's scheduler, for all its clients.
  std::uint32_t get_shard_backlog() const;
  // See CongestionDetector.
  double get_congestion() const;
  // See ShardConnection. Both functions require is_open().
  QueueState get_queue_state() const;
  void measure_queue(unsigned repeat_count = 0);
  bool can_send() const { return is_open_ && !is_draining(); }
  bool has_credit() const { return used_credit_ < credit_window_ && can_send(); }
  // Whether the StartupWindow also admits a read or a write. It admits any that has a p99 budget.
  bool admits_request(qos::Priority priority, std::uint32_t block_count, bool is_reserved) const;

  // Requires is_open(). The caller checks has_credit() before a request that moves data.
  // `data` must not change afterwards.
  void send(wire::FrameHeader header, std::initializer_list<Bytes> body = {},
            const Buffer& data = {});

 private:
  friend class ShardConnection;

  // Opens the channel's next connection, while the channel still uses its present one.
  struct Successor;

  void send_open();
  void schedule_backlog_check();
  void check_backlog();
  void transmit(wire::FrameHeader header, std::initializer_list<Bytes> body, const Buffer& data);
  bool handle_reply(const wire::Frame& frame);
  void handle_disconnect();
  void reset();
  void classify_request(const wire::FrameHeader& header);
  bool fits_startup_window(std::uint32_t block_count, bool is_reserved) const;
  bool is_draining() const;
  void move_if_drained();
  void cancel_move();

  ConnectionPool& pool_;
  ChannelObserver& observer_;
  ShardConnection* connection_ = nullptr;
  std::uint32_t id_ = 0;  // Zero until kOpen is sent. It changes with each reset.
  std::uint32_t used_credit_ = 0;
  std::uint32_t credit_window_ = wire::kCreditWindowMin;
  StartupWindow startup_window_{wire::kCreditWindowMin, wire::kCreditWindowMax};
  bool is_open_ = false;
  bool is_refused_ = false;
  bool has_backlog_ping_ = false;  // Whether check_backlog has sent one since the last request.
  std::uint32_t drain_blocker_count_ = 0;  // Unanswered requests that I/O must not wait for.
  TrafficClass traffic_class_ = TrafficClass::kDefault;
  TrafficClassifier classifier_;
  std::unique_ptr<Successor> successor_;  // Null until the first move.
  ChannelTarget target_;
  Backoff open_backoff_{10ms, 1s};
  Timer open_timer_;
  Timer backlog_timer_{[this] { check_backlog(); }};  // Runs while the StartupWindow is full.
};

}  // namespace keel::transport
