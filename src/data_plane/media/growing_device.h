#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>

#include "common/io/device.h"
#include "common/reactor/reactor.h"
#include "data_plane/media/backing_file.h"

namespace keel::media {

// The size management of a device on a BackingFile. A background thread allocates space and has it
// prepared, so that the polling core never waits for the file system. If the file system
// fills up, the size limit falls to the size, and it rises again when space is freed.
class GrowingDevice : public io::Device {
 public:
  // Allocates a new range and makes it fast to use. Returns zero or an errno value.
  using Preparer = std::function<int(std::uint64_t offset_bytes, std::uint64_t length_bytes)>;

  ~GrowingDevice() override { stop_growth(); }

  std::uint64_t get_size_bytes() const final { return size_bytes_.load(std::memory_order_acquire); }
  std::uint64_t get_size_limit_bytes() const final {
    return size_limit_bytes_.load(std::memory_order_relaxed);
  }
  void request_size(std::uint64_t size_bytes) final;

 protected:
  GrowingDevice(const DeviceOptions& options, int open_flags);

  int get_descriptor() const { return file_.descriptor.get(); }
  // The size limit never exceeds this.
  std::uint64_t get_size_bytes_max() const { return file_.size_bytes_max; }
  // Must precede start_growth().
  void set_initial_size(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }
  // Returns zero or an errno value.
  int allocate_range(std::uint64_t offset_bytes, std::uint64_t length_bytes) const;

  // `prepare` runs on the background thread until stop_growth() returns.
  void start_growth(reactor::Reactor& reactor, Preparer prepare);
  void stop_growth();

 private:
  static constexpr std::uint64_t kStopRequest = UINT64_MAX;

  void grow_on_request(reactor::Reactor& reactor, const Preparer& prepare);
  bool extend_file(std::uint64_t new_size_bytes, const Preparer& prepare);
  void raise_size_limit();
  void wait_for_request() const;

  DeviceOptions options_;
  BackingFile file_;
  // Written only when the device grows, so reading them causes no cache traffic.
  std::atomic<std::uint64_t> size_bytes_;
  std::atomic<std::uint64_t> size_limit_bytes_;
  std::atomic<std::uint64_t> requested_bytes_{0};
  reactor::FileDescriptor request_event_;
  bool is_file_system_full_ = false;  // Only the background thread uses it.
  std::jthread thread_;
};

}  // namespace keel::media
