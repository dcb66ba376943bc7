#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/load/transport.h"
#include "keel/client.h"

namespace keel::bench {

// Holds the leases of its volumes through the public C++ API.
class NativeTransport final : public Transport {
 public:
  // Throws Error if a volume cannot be attached.
  NativeTransport(Client& client, const IoContextOptions& options,
                  std::span<const std::string> volume_names);
  ~NativeTransport() override;

  Status submit(std::size_t volume_index, Request& request) override {
    return volumes_[volume_index].submit(request);
  }
  void poll(Duration timeout) override { context_.wait(timeout); }
  std::uint64_t get_failover_count(std::size_t volume_index) const override {
    return volumes_[volume_index].get_statistics().failover_count;
  }

 private:
  IoContext context_;
  std::vector<Volume> volumes_;
};

}  // namespace keel::bench
