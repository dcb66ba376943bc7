#include "front_ends/agent/core.h"

#include <absl/random/random.h>
#include <fmt/core.h>

#include "common/reactor/heap.h"
#include "common/reactor/thread.h"
#include "control_plane/api/protocol_version.h"

namespace keel::agent {

Core::Core(std::uint32_t index, std::optional<unsigned> cpu,
           std::shared_ptr<client::CoreGroup> group, Duration ping_timeout)
    : index_(index),
      reactor_({.is_spinning = cpu.has_value()}),
      group_(std::move(group)),
      engine_(client::create_engine(reactor_,
                                    {.random_seed = absl::Uniform<std::uint64_t>(absl::BitGen{}),
                                     .ping_timeout = ping_timeout,
                                     .on_version_mismatch = api::log_version_mismatch,
                                     .core_group = group_.get(),
                                     .core_index = index,
                                     .wake = [this] { reactor_.wake(); }})) {
  reactor_.add_poller(*engine_);
  reactor_.add_poller(queue_poller_);
  thread_ = reactor::start_thread(fmt::format("agent-{}", index), cpu, [this, cpu] {
    if (cpu) reactor::prefault_heap();
    reactor_.run_until_stopped();
  });
}

Core::~Core() { reactor_.stop(); }

}  // namespace keel::agent
