#include "simulation/cluster/simulated_client.h"

namespace keel::simulation {
namespace {

client::EngineOptions draw_seed(client::EngineOptions options, Random& random) {
  options.random_seed = random.draw();
  return options;
}

}  // namespace

struct SimulatedClient::ClientProcess {
  ClientProcess(Context& context, ControlPlane& control_plane, HostId host,
                const ClientOptions& options)
      : process(context.loop, context.draw_clock()),
        interface(context.network, host),
        engine(client::create_engine(interface, draw_seed(options.engine, context.random))),
        environment{context,        control_plane,          host, process, *engine,
                    options.volume, options.report_interval} {
    process.add_poller(interface);
    process.add_poller(*engine);
    interface.handle_reset = [this] { engine->reset_connections(); };
  }

  Process process;
  NetworkInterface interface;
  std::unique_ptr<client::Engine> engine;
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
