#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "keel/request.h"
#include "keel/statistics.h"
#include "keel/status.h"

// The asynchronous C++ API. A process has one Client, each of its I/O threads has one IoContext,
// and each Volume belongs to one IoContext. Destroy them in the reverse order.
//
// An IoContext and its volumes take no locks, so only one thread at a time may use them; they may
// be handed to another thread. Attach, detach and create_snapshot are control operations: that same
// thread calls them. They block it, but keep polling its IoContext, so the requests of its volumes
// continue to complete. They throw keel::Error.
//
// Request::on_completion may call every function except the control operations, poll() and wait().
// It must not throw, or destroy a Volume or its IoContext.

namespace keel {

struct ClientIdentity;  // Only Keel's own programs have its definition.

// The connection to the controllers, and the six threads that report to them. Thread-safe.
class Client {
 public:
  // Reads the client configuration at `config_path`, or at $KEEL_CONFIG if that is empty.
  explicit Client(const std::filesystem::path& config_path = {});
  explicit Client(const ClientIdentity& identity);
  ~Client();

 private:
  friend class IoContext;
  struct State;

  std::unique_ptr<State> state_;
};

struct IoContextOptions {
  // Makes wait() busy-poll instead of blocking, for a thread that has a CPU to itself.
  bool is_spinning = false;
};

struct AttachOptions {
  // Takes the lease even if another client holds it. That client's requests fail with kFenced.
  bool is_forced = false;
  // How long to wait for the storage nodes to fence the previous holder.
  std::chrono::milliseconds timeout = std::chrono::seconds{30};
  // submit() returns kBusy when this many requests are incomplete (1 to 1,048,576),
  std::uint32_t request_count_max = 4096;
  // or when the volume's caps would hold a new request for longer than this. Above its reservation,
  // it also does so when the cluster would take more than about 10 ms for the volume's backlog,
  // whatever this deadline is.
  std::chrono::milliseconds queue_deadline = std::chrono::seconds{1};
};

// What a volume is promised.
struct VolumeQos {
  std::uint64_t reservation_iops = 0;  // In 4 KiB equivalents.
  std::uint64_t limit_iops = 0;        // In requests of any size.
  std::uint64_t limit_bytes_per_second = 0;
  std::uint64_t weight = 0;
};

// An attached volume: its exclusive lease and its request queue. Movable.
class Volume {
 public:
  static constexpr std::chrono::milliseconds kDetachTimeout = std::chrono::seconds{10};

  Volume(Volume&& other) noexcept;
  // Both call detach() on the volume that they discard, and only log its errors.
  Volume& operator=(Volume&& other) noexcept;
  ~Volume();

  // Never blocks. Returns kOk if request.on_completion will be called, and otherwise kBusy,
  // kInvalidArgument, kFenced or kDetached. Requests have no timeout: they wait while their data is
  // unavailable.
  Status submit(Request& request);

  // Completes the accepted requests, fails those that are incomplete after `timeout` with
  // kDetached, and releases the lease. Throws kUnavailable if no controller confirms the release;
  // I/O has stopped nevertheless, and the next attach may need is_forced. Succeeds for a fenced
  // volume, and does nothing when it is repeated.
  void detach(std::chrono::milliseconds timeout = kDetachTimeout);

  // Takes a snapshot that has every write which completed before the call. It is a control
  // operation like detach(). Throws kConflict if the name exists, kInsufficientCapacity, or
  // kUnavailable, after which the snapshot may still be taken.
  void create_snapshot(const std::string& name);

  const std::string& get_name() const;
  // An attached snapshot is read-only, and the older snapshots of its volume are its bases.
  bool is_read_only() const;
  const std::vector<Snapshot>& get_base_snapshots() const;
  // It rises during polling, within a second of a resize.
  std::uint64_t get_size_bytes() const;
  VolumeQos get_qos() const;
  VolumeStatistics get_statistics() const;

 private:
  friend class IoContext;
  struct State;

  explicit Volume(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// The run-to-completion event loop of one thread. Requests, failover and resync make progress only
// inside its functions, so call poll() or wait() regularly while a volume is attached.
class IoContext {
 public:
  explicit IoContext(Client& client, const IoContextOptions& options = {});
  ~IoContext();

  // Returns once the previous holder, if any, can no longer write. Throws kNotFound, kConflict if
  // another client holds the lease, kPermissionDenied, or kUnavailable after options.timeout.
  // The name VOLUME@SNAPSHOT attaches a snapshot.
  Volume attach(const std::string& name, const AttachOptions& options = {});
  // Attaches the volumes concurrently and returns them in the order of `names`. If one fails, it
  // detaches the others and throws.
  std::vector<Volume> attach_all(std::span<const std::string> names,
                                 const AttachOptions& options = {});
  // Detaches volumes of this context concurrently. Throws the first error after all have finished.
  void detach_all(std::span<Volume> volumes,
                  std::chrono::milliseconds timeout = Volume::kDetachTimeout);

  // Like Volume::create_snapshot, for up to 32 volumes at one instant. Other contexts and hosts may
  // hold some of them. It also throws kConflict if a holder is replaced or stalls meanwhile.
  void create_snapshot_group(const std::string& name, std::span<const std::string> volume_names);

  // Sends submitted requests and runs the completions that are ready. Never blocks. Returns whether
  // there was any work. Neither this nor wait() may be called from Request::on_completion.
  bool poll();
  // Like poll(), but waits up to `timeout` for work. The work need not include a completion.
  bool wait(std::chrono::nanoseconds timeout);
  // Makes the current or the next wait() return. This function alone may be called from any thread.
  void wake();

 private:
  friend class Volume;
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace keel
