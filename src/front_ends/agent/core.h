#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "common/reactor/reactor.h"
#include "data_plane/client/core_group.h"
#include "data_plane/client/engine.h"
#include "front_ends/exports/server.h"
#include "front_ends/vhost/queue.h"

namespace keel::agent {

// One polling thread with its NBD server and its client engine.
class Core {
 public:
  // With a `cpu`, the thread is pinned and spins. Throws Error if a CPU is not available.
  Core(std::uint32_t index, std::optional<unsigned> cpu, std::shared_ptr<client::CoreGroup> group,
       Duration ping_timeout);
  // All volumes of the group's cores must already be closed.
  ~Core();

  std::uint32_t get_index() const { return index_; }
  Duration get_work_time() const { return group_->get_work_time(index_); }

  // Runs `function` on the core's thread, and returns its result or throws its exception.
  template <typename Function>
  auto run_function(Function function) {
    return reactor_.call(std::move(function)).get();
  }

  // Only the core's thread may use these.
  reactor::Reactor& get_reactor() { return reactor_; }
  exports::Server& get_server() { return server_; }
  vhost::QueuePoller& get_queue_poller() { return queue_poller_; }
  client::Engine& get_engine() { return *engine_; }

 private:
  std::uint32_t index_;
  reactor::Reactor reactor_;
  std::shared_ptr<client::CoreGroup> group_;
  std::unique_ptr<client::Engine> engine_;
  vhost::QueuePoller queue_poller_{reactor_};
  exports::Server server_{engine_->get_core_scheduler(), exports::ServerOptions{}};
  std::jthread thread_;
};

}  // namespace keel::agent
