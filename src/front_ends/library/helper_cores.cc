#include "front_ends/library/helper_cores.h"

#include <random>

#include "common/reactor/thread.h"
#include "control_plane/api/protocol_version.h"

namespace keel::library {

HelperCores::HelperCores(std::uint32_t helper_count, Duration ping_timeout)
    : ping_timeout_(ping_timeout), group_(1 + helper_count) {
  for (std::uint32_t core_index = 1; core_index <= helper_count; ++core_index) {
    Helper& helper = helpers_.emplace_back();
    helper.engine = create_engine(helper.reactor, core_index);
    helper.thread = reactor::start_thread("keel-helper", std::nullopt,
                                          [&helper] { helper.reactor.run_until_stopped(); });
  }
}

std::unique_ptr<client::Engine> HelperCores::create_engine(reactor::Reactor& reactor,
                                                           std::uint32_t core_index) {
  std::unique_ptr<client::Engine> engine =
      client::create_engine(reactor, {.random_seed = std::random_device{}(),
                                      .ping_timeout = ping_timeout_,
                                      .on_version_mismatch = api::log_version_mismatch,
                                      .core_group = group_.get_core_count() > 1 ? &group_ : nullptr,
                                      .core_index = core_index,
                                      .wake = [&reactor] { reactor.wake(); }});
  reactor.add_poller(*engine);
  return engine;
}

}  // namespace keel::library
