#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "keel/client.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {

// Holds the leases of its volumes through the public C++ API.
class NativeTransport final : public Transport {
 public:
  // Throws Error if a volume cannot be attached.
  NativeTransport(Client& client, const IoContextOptions& options,
                  std::span<const VolumePlan* const> volumes);
  ~NativeTransport() override;

  Status submit(std::size_t volume_index, Request& request) override {
    return volumes_[volume_index]->submit(request);
  }
  void poll(Duration timeout) override;
  // Both require Group::has_own_context.
  void reconnect(std::size_t volume_index) override;
  void set_receiving(std::size_t volume_index, bool is_receiving) override {
    own_contexts_.at(volume_index).is_receiving = is_receiving;
  }
  std::uint64_t get_failover_count(std::size_t volume_index) const override {
    return volumes_[volume_index]->get_statistics().failover_count;
  }
  Counters read_counters() const override;

 private:
  // A volume with connections of its own, as if it were alone on its compute host.
  struct OwnContext {
    OwnContext(Client& client, const std::string& name)
        : context(client), volume(context.attach(name)) {}

    IoContext context;
    Volume volume;
    bool is_receiving = true;
  };

  void attach_in_own_context(std::size_t volume_index, const std::string& name);

  Client& client_;
  IoContext shared_context_;
  std::vector<Volume> shared_volumes_;
  std::map<std::size_t, OwnContext> own_contexts_;  // By volume index.
  std::vector<Volume*> volumes_;
};

}  // namespace keel::bench
