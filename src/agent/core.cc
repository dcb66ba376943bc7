#include "agent/core.h"

#include <absl/random/random.h>
#include <fmt/core.h>

#include "control/protocol_version.h"
#include "reactor/heap.h"
#include "reactor/thread.h"

namespace keel::agent {

Core::Core(std::uint32_t index, std::optional<unsigned> cpu, Duration ping_timeout)
    : index_(index),
      reactor_({.is_spinning = cpu.has_value()}),
      engine_(client::create_engine(reactor_,
                                    {.random_seed = absl::Uniform<std::uint64_t>(absl::BitGen{}),
                                     .ping_timeout = ping_timeout,
                                     .on_version_mismatch = control::log_version_mismatch})) {
  reactor_.add_poller(*this);
  reactor_.add_poller(queue_poller_);
  thread_ = reactor::start_thread(fmt::format("agent-{}", index), cpu, [this, cpu] {
    if (cpu) reactor::prefault_heap();
    reactor_.run();
  });
}

Core::~Core() { reactor_.stop(); }

// In this order a request is sent to its shards in the iteration that received it. The read lease
// needs a time that was read after the request arrived.
bool Core::poll(TimePoint now) {
  // The server and the engine take turns at bulk work, so a priority request waits for only one.
  if (server_.has_run_bulk_slice() || engine_->has_priority_input()) server_.skip_bulk_slice();
  bool has_worked = server_.poll(now);
  if (server_.has_run_bulk_slice()) engine_->skip_bulk_step();
  has_worked |= engine_->poll(BootClock::now());
  server_.set_core_busy(has_worked);
  return has_worked;
}

TimePoint Core::get_next_deadline() const {
  return std::min(server_.get_next_deadline(), engine_->get_next_deadline());
}

}  // namespace keel::agent
