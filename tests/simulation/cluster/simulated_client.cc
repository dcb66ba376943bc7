#include "simulation/cluster/simulated_client.h"

#include <list>

#include "simulation/cluster/helper_core.h"

namespace keel::simulation {
namespace {

client::EngineOptions make_core_options(client::EngineOptions options, Random& random,
                                        client::CoreGroup& group, std::uint32_t core_index) {
  options.random_seed = random.draw();
  if (group.get_core_count() > 1) options.core_group = &group;
  options.core_index = core_index;
  options.wake = [] {};  // A process asks its pollers for their deadlines after each step.
  return options;
}

}  // namespace

struct SimulatedClient::ClientProcess {
  ClientProcess(Context& context, ControlPlane& control_plane, HostId host,
                const ClientOptions& options)
      : process(context.loop, context.draw_clock()),
        interface(context.network, host),
        core_group(1 + options.helper_count, client::CoreGroup::Threading::kSingleThread),
        engine(client::create_engine(
            interface, make_core_options(options.engine, context.random, core_group, 0))),
        environment{context,
                    control_plane,
                    host,
                    process,
                    *engine,
                    options.volume,
                    options.report_interval,
                    options.helper_count} {
    process.add_poller(interface);
    process.add_poller(*engine);
    for (std::uint32_t core_index = 1; core_index <= options.helper_count; ++core_index) {
      process.add_poller(helpers.emplace_back(
          context.random, process, interface,
          make_core_options(options.engine, context.random, core_group, core_index)));
    }
    interface.handle_reset = [this] {
      engine->reset_connections();
      for (const HelperCore& helper : helpers) helper.get_engine().reset_connections();
    };
  }

  Process process;
  NetworkInterface interface;
  client::CoreGroup core_group;
  std::unique_ptr<client::Engine> engine;
  std::list<HelperCore> helpers;
  ClientEnvironment environment;
};

SimulatedClient::SimulatedClient(Context& context, ControlPlane& control_plane, HostId host,
                                 const ClientOptions& options)
    : context_(context), control_plane_(control_plane), host_(host), options_(options) {}

SimulatedClient::~SimulatedClient() = default;

LeaseSession& SimulatedClient::create_session(TrackedVolume& volume) {
  if (!process_) {
    context_.network.power_on(host_);
    process_ = std::make_unique<ClientProcess>(context_, control_plane_, host_, options_);
  }
  std::erase_if(sessions_, [](const auto& session) { return session->is_finished(); });
  return *sessions_.emplace_back(std::make_shared<LeaseSession>(process_->environment, volume));
}

void SimulatedClient::crash(CrashKind kind) {
  if (!process_) return;
  context_.trace("host {}: {}", to_integer(host_),
                 kind == CrashKind::kKill ? "killed" : "power loss");
  if (kind == CrashKind::kPowerLoss) context_.network.power_off(host_);
  sessions_.clear();
  process_.reset();
}

void SimulatedClient::set_paused(bool is_paused) {
  if (process_) process_->process.set_paused(is_paused);
}

void SimulatedClient::pause_with_clock() {
  if (process_) process_->process.pause_with_clock();
}

}  // namespace keel::simulation
