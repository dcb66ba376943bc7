#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/transport/channel.h"
#include "data_plane/transport/congestion_detector.h"
#include "data_plane/transport/ping_delay_meter.h"

namespace keel::transport {

struct ConnectionKey {
  Endpoint endpoint;
  TrafficClass traffic_class = TrafficClass::kDefault;

  auto operator<=>(const ConnectionKey&) const = default;
};

// The client's end of a connection to a shard, shared by channels. While it has channels, it
// reconnects with backoff and tracks the shard's health for all of them.
class ShardConnection final : public Connection {
 public:
  ShardConnection(ConnectionPool& pool, const ConnectionKey& key);

  void add_channel(Channel& channel);
  void remove_channel(Channel& channel);

  HealthEstimator& get_estimator() { return estimator_; }
  std::uint32_t get_backlog() const;
  CongestionDetector& get_congestion_detector() { return congestion_detector_; }
  QueueState get_queue_state() const;
  bool has_unanswered_ping() const { return unanswered_ping_count_ > 0; }
  // Sends a ping, unless one is unanswered. Up to `repeat_count` more follow one after the other
  // while requests are unanswered, so that one travels behind the data of their replies.
  void measure_queue(unsigned repeat_count = 0);
  // See Channel for both.
  Duration get_delay() const;
  bool is_delayed() const;
  bool is_established() const { return is_established_; }
  const wire::Challenge& get_challenge() const { return challenge_; }

  // Returns a new channel_id, whose replies go to `channel` until it is unregistered.
  std::uint32_t register_channel(Channel& channel);
  void unregister_channel(std::uint32_t channel_id);
  void reassign_channel(std::uint32_t channel_id, Channel& channel) {
    channels_by_id_[channel_id] = &channel;
  }

  // `background_credit` is the part of `credit` for syncs, repairs and handshakes.
  void record_request(std::uint32_t credit, std::uint32_t background_credit);
  void record_reply(std::uint32_t credit, std::uint32_t background_credit);
  void record_bulk_request(std::uint32_t block_count);
  void record_priority_request(VolumeId volume_id, qos::Priority priority);
  NeighborTraffic get_neighbor_traffic(VolumeId volume_id) const;

 private:
  // Less urgent channels leave a connection for this long after its last conforming request.
  static constexpr Duration kPriorityRequestLifetime = 500ms;

  void on_receive(Input input) override;
  void on_datagram_sent() override;
  void on_probe_echo() override { estimator_.record_echo(); }
  bool on_frame(const wire::Frame& frame) override;
  void on_disconnect() override;

  bool handle_hello(const wire::Frame& frame);
  bool handle_ping_reply(const wire::Frame& frame);
  // Measures the round trip of the last frame, unless a measurement is in progress.
  void start_round_trip();
  void finish_round_trip(const wire::FrameHeader& reply);
  void connect();
  void check_silence();
  void send_silence_probe(TimePoint now);
  void send_ping(qos::Priority priority = qos::Priority::kBulk);
  bool needs_delay_ping() const;
  void start_ping_delay_timer();
  void advance_ping_delay();
  void update_timers();
  void notify_channels();

  ConnectionPool& pool_;
  const ConnectionKey key_;
  IntrusiveList<Channel, Channel> channels_;
  absl::flat_hash_map<std::uint32_t, Channel*> channels_by_id_;
  std::uint32_t last_channel_id_ = 0;
  std::uint64_t unanswered_credit_ = 0;
  std::uint64_t background_credit_ = 0;
  VolumeId priority_volume_id_{};
  TimePoint priority_request_time_;
  qos::RecentPriority tightest_tier_{kPriorityRequestLifetime};

  bool is_established_ = false;
  bool was_established_ = false;
  bool has_reported_version_ = false;
  wire::Challenge challenge_{};
  std::uint32_t backlog_block_count_ = 0;
  TimePoint backlog_time_;
  HealthEstimator estimator_;
  // The channels were last told of these two results of estimator_.
  Health health_ = Health::kGood;
  bool is_slow_ = false;
  CongestionDetector congestion_detector_;
  PingDelayMeter ping_delay_;
  unsigned unanswered_ping_count_ = 0;
  unsigned repeated_ping_count_ = 0;  // Yet to be sent. See measure_queue.
  TimePoint ping_time_;               // The last ping was sent at this time.
  // One frame at a time measures a round trip, until a reply acknowledges it.
  TimePoint timed_frame_time_ = kNever;
  std::uint64_t timed_frame_count_ = 0;
  bool may_time_datagram_ = false;  // The timed frame may have been sent in a datagram.
  Duration probe_interval_{};
  // An earlier attempt would compete with the view changes that follow a reset.
  Backoff connect_backoff_{80ms, 1s};
  bool has_unanswered_datagram_ = false;
  unsigned datagram_timeout_count_ = 0;  // Each received datagram resets it.
  Timer connect_timer_;
  Timer check_timer_;
  Timer probe_timer_;
  Timer ping_delay_timer_;
  Timer resume_timer_;
  Timer release_timer_;
};

}  // namespace keel::transport
