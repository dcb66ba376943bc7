#pragma once

#include <memory>

#include "common/io/device.h"

namespace keel::media {

// A device that changes or observes the requests of another, and leaves its size to that one.
class DeviceWrapper : public io::Device {
 public:
  std::uint64_t get_size_bytes() const final { return device_->get_size_bytes(); }
  std::uint64_t get_size_limit_bytes() const final { return device_->get_size_limit_bytes(); }
  void request_size(std::uint64_t size_bytes) final { device_->request_size(size_bytes); }
  bool is_waiting_for_space() const final { return device_->is_waiting_for_space(); }
  void set_latency_sensitive(bool is_sensitive) final {
    device_->set_latency_sensitive(is_sensitive);
  }

 protected:
  explicit DeviceWrapper(std::unique_ptr<io::Device> device) : device_(std::move(device)) {}

  io::Device& get_device() const { return *device_; }
  // A subclass's destructor calls it first, because the device may still use its requests.
  void close_device() { device_.reset(); }

 private:
  std::unique_ptr<io::Device> device_;
};

}  // namespace keel::media
