#pragma once

#include <list>
#include <thread>

#include "common/reactor/reactor.h"
#include "data_plane/client/core_group.h"
#include "data_plane/client/engine.h"

namespace keel::library {

// Threads that run stripes of an IoContext's busy volumes. See docs/design/client.md.
class HelperCores {
 public:
  HelperCores(std::uint32_t helper_count, Duration ping_timeout);

  // Returns the engine of the context itself. This object must outlive its volumes.
  std::unique_ptr<client::Engine> create_home_engine(reactor::Reactor& reactor) {
    return create_engine(reactor, /*core_index=*/0);
  }

 private:
  struct Helper {
    ~Helper() { reactor.stop(); }

    reactor::Reactor reactor{{}};
    std::unique_ptr<client::Engine> engine;
    std::jthread thread;
  };

  std::unique_ptr<client::Engine> create_engine(reactor::Reactor& reactor,
                                                std::uint32_t core_index);

  const Duration ping_timeout_;
  client::CoreGroup group_;
  std::list<Helper> helpers_;
};

}  // namespace keel::library
