#pragma once

#include <memory>

#include "data_plane/client/core_group.h"
#include "data_plane/client/engine.h"
#include "simulation/cluster/context.h"

namespace keel::simulation {

// A further core of a client process, which only runs stripes for the first. Each time that it is
// woken, it may stall, or run at once and so between any two calls of the first core.
class HelperCore final : public io::Poller {
 public:
  // `options` name the core and its group.
  HelperCore(Random& random, Process& process, io::Network& network, client::EngineOptions options)
      : random_(random), process_(process) {
    options.wake = [this] { handle_wake(); };
    engine_ = client::create_engine(network, options);
  }

  client::Engine& get_engine() const { return *engine_; }

  bool poll(TimePoint now) override { return now >= stall_end_ && engine_->poll(now); }
  TimePoint get_next_deadline() const override {
    return std::max(stall_end_, engine_->get_next_deadline());
  }

 private:
  void handle_wake() {
    const TimePoint now = process_.get_local_time();
    if (process_.is_paused() || now < stall_end_) return;
    if (random_.draw_chance(0.05)) {
      stall_end_ = now + random_.draw_duration({}, random_.draw_from<Duration>({100us, 1ms, 20ms}));
    } else if (random_.draw_chance(0.5)) {
      engine_->poll(now);
    }
  }

  Random& random_;
  Process& process_;
  std::unique_ptr<client::Engine> engine_;
  TimePoint stall_end_ = kImmediately;
};

}  // namespace keel::simulation
