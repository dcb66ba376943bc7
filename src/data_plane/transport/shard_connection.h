#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/rpc/client_connection.h"
#include "data_plane/transport/channel.h"

namespace keel::transport {

// The channels of one core to one shard.
class ShardConnection final : private rpc::ConnectionObserver {
 public:
  ShardConnection(ConnectionPool& pool, const Endpoint& endpoint);

  void add_channel(Channel& channel);
  void remove_channel(Channel& channel);
  // Returns a new channel_id, whose replies go to `channel` until it is unregistered.
  std::uint32_t register_channel(Channel& channel);
  void unregister_channel(std::uint32_t channel_id) { channels_by_id_.erase(channel_id); }

  // Returns the level whose formats a request may have.
  FeatureLevel get_feature_level() const {
    return std::min<unsigned>(cluster_level_, rpc.get_agreement().level);
  }
  bool is_unreachable() const { return is_unreachable_; }
  // A FailureDetector has found that the present silence is the shard's, and not this host's.
  void record_stall() { stall_start_ = rpc.get_late_since(); }
  // The present silence has been found to be such a stall, or closely follows two of them.
  bool is_stall_likely() const;
  TimePoint get_silence_end() const { return silence_end_; }
  std::uint32_t get_backlog() const;
  Duration get_media_time() const;
  void record_media_time(Duration sample);

  rpc::ClientConnection rpc;

 private:
  void on_established() override;
  void on_reply(const rpc::Message& reply) override;
  void on_disconnect() override;
  void on_health_change() override;
  void on_incompatible_server(const rpc::Offer& offer) override;
  void notify_channels(bool affects_all);

  ConnectionPool& pool_;
  const Endpoint endpoint_;
  IntrusiveList<Channel, Channel> channels_;
  absl::flat_hash_map<std::uint32_t, Channel*> channels_by_id_;
  std::uint32_t last_channel_id_ = 0;
  std::uint32_t backlog_block_count_ = 0;
  TimePoint backlog_expiry_;
  Duration media_time_{};
  TimePoint media_time_expiry_;
  TimePoint resumption_end_;
  TimePoint silence_end_;
  TimePoint stall_start_ = kNever;
  std::array<TimePoint, 2> stall_ends_{kImmediately, kImmediately};  // The latest is last.
  std::uint16_t server_status_ = 0;
  FeatureLevel cluster_level_ = kFirstFeatureLevel;
  bool is_unreachable_ = false;
  bool has_reported_version_ = false;
  Timer unreachable_timer_;
  Timer release_timer_;
};

}  // namespace keel::transport
