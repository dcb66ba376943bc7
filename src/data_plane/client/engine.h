#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/io/network.h"
#include "common/io/poller.h"
#include "common/model/volume_activity.h"
#include "data_plane/qos/core_scheduler.h"
#include "data_plane/rpc/packet.h"
#include "data_plane/rpc/statistics.h"
#include "data_plane/wire/frame.h"
#include "data_plane/wire/lease.h"
#include "keel/request.h"
#include "keel/statistics.h"

namespace keel::client {

class CoreGroup;

struct EngineOptions {
  std::uint64_t random_seed = 0;  // For backoff jitter.
  std::size_t preallocated_bytes = std::size_t{8} << 20;
  // The least time for which a shard must leave probes unanswered before its members fail.
  Duration ping_timeout = 40ms;
  // Repeats a failed connection or handshake at once. That finds a restarted shard up to a second
  // sooner, and is off because the client spins for as long as the shard is down. Set it only to
  // test shards against a reconnect storm. See journal/reconnect-storm.md.
  bool skips_backoff = false;
  // Called from Engine::poll for a shard without a common version and feature level, but not for
  // the reconnections to it.
  void (*on_version_mismatch)(const Endpoint& shard, const rpc::Offer& offer) = nullptr;
  // Sees each request to a shard before it is sent. `keel bench` counts and falsifies them with it.
  std::function<void(wire::FrameHeader&)> edit_request;
  // With a group, which must outlive it, the engine and the group's others run stripes for each
  // other. `wake` causes a poll of this engine. Any thread may call it.
  CoreGroup* core_group = nullptr;
  std::uint32_t core_index = 0;
  std::function<void()> wake;
};

struct VolumeOptions {
  // submit() returns kBusy when this many requests are incomplete,
  std::uint32_t request_count_max = 4096;
  // or when the caps would hold a new request for longer than this. A request is always accepted
  // if no other is waiting.
  Duration queue_deadline = 1s;
  // It also does so for a volume above its reservation whose backlog exceeds its BacklogLimit. This
  // is off for protocols that have no busy error, whose requests would only wait elsewhere.
  bool bounds_latency = false;
  // Off by default, because it gets the volume confined, and gains nothing. `keel bench` sets it to
  // measure that. See journal/confinement.md.
  bool skips_pacing = false;
};

enum class VolumeState : std::uint8_t {
  kStandby,    // The other host of a live migration has the lease. submit() asks for it.
  kAttaching,  // Requests wait for a lease, or until the previous holder is fenced on every stripe.
  kAttached,
  kDetaching,
  kDetached,  // Final. No request is incomplete.
  kFenced,    // Final. No request is incomplete.
};

// Adds the totals that the library's binary interface does not have.
struct HolderStatistics : VolumeStatistics {
  std::uint64_t hedged_read_count = 0;  // Late reads that were also sent to the other replica.
  std::uint64_t bypass_count = 0;  // How often a witness has taken the writes of a stalled replica.
  std::uint64_t overlap_comparison_count = 0;  // Of two pieces, in search of a conflict.
  std::uint32_t helper_count = 0;  // Not a total: the other cores that run some of its stripes.
  bool is_report_delayed = false;  // Not a total: get_report() does not show a current bypass.
};

class VolumeObserver {
 public:
  virtual ~VolumeObserver() = default;

  // The volume's state, size or report changed. Called from Engine::poll. It must not destroy the
  // volume.
  virtual void on_volume_change() = 0;
  // Called in the same way about once a second, unless the volume has no requests.
  virtual void on_activity(const VolumeActivity& /*activity*/) {}
};

// The lease holder of one volume. Destroy it before its Engine, and not from inside Engine::poll.
// Requests that are incomplete then are dropped without a completion.
class AttachedVolume {
 public:
  virtual ~AttachedVolume() = default;

  // Returns kOk if request.on_completion will be called, and otherwise kBusy, kInvalidArgument,
  // kFenced or kDetached. Requests wait without a timeout while a stripe is unavailable. From
  // standby until the next takeover has completed, it returns kBusy for any request.
  virtual Status submit(Request& request) = 0;

  // Refuses new requests and completes the accepted ones. Those still incomplete after `timeout`
  // fail with kDetached. Then the state becomes kDetached.
  virtual void start_detach(Duration timeout) = 0;

  // On this core, only that much of the volume's reservation goes ahead of other volumes' work.
  virtual void limit_reservation(std::uint64_t reservation_iops_max) = 0;
  // Runs the stripes on these other cores of the engine's CoreGroup, whatever their load and the
  // volume's. Each stripe moves once it is available and not in recovery.
  virtual void set_booked_helpers(std::span<const std::uint32_t> core_indexes) = 0;

  virtual VolumeState get_state() const = 0;
  // It rises once the grants of all stripes have a larger size.
  virtual std::uint64_t get_size_bytes() const = 0;
  virtual Duration get_p99_budget() const = 0;
  virtual HolderStatistics get_statistics() const = 0;

  // What to tell the controller, and its possible answers. Grants may be any subset of the
  // stripes; outdated ones are ignored.
  virtual wire::LeaseReport get_report() const = 0;
  virtual void update_grants(std::span<const wire::StripeGrant> grants) = 0;
  // Ignores a passage that the report's barrier_progress does not wait for.
  virtual void pass_barrier(const wire::BarrierPassage& passage) = 0;
  virtual void fence() = 0;
  // The lease has ended, and requests wait for the next one.
  virtual void suspend() = 0;
  // Continues all requests under a later lease. Not from inside Engine::poll.
  virtual void resume(const wire::Lease& lease) = 0;
};

// The client side of the data plane on one core: its volumes, connections and scheduler. Performs
// I/O only through `network` and reads no clock. Only the thread that polls it may use it.
class Engine : public io::Poller {
 public:
  // `observer` must outlive the volume.
  virtual std::unique_ptr<AttachedVolume> attach(const wire::Lease& lease,
                                                 const VolumeOptions& options,
                                                 VolumeObserver& observer) = 0;

  // For the other work of the core, which poll() then runs too.
  virtual qos::CoreScheduler& get_core_scheduler() = 0;
  virtual const rpc::Statistics& get_network_statistics() const = 0;
  // Ends its connections to shards, which it then opens again. It is a fault for tests.
  virtual void reset_connections() = 0;
};

std::unique_ptr<Engine> create_engine(io::Network& network, const EngineOptions& options);

}  // namespace keel::client
