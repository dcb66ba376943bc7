#include <fmt/core.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>

#include "common/logging/log.h"
#include "common/model/release.h"
#include "common/reactor/stop_signals.h"
#include "front_ends/csi/grpc_server.h"
#include "front_ends/csi/services.h"

namespace keel::csi {
namespace {

void run_plugin(bool is_controller, const std::string& socket_path) {
  const config::ClientConfig config = config::load_client_config();
  const sigset_t signals = reactor::block_stop_signals();
  umask(0077);  // Whoever can connect to the socket acts with the token.
  api::ControlClient client{api::make_client_options(config)};
  Methods methods;
  add_identity_service(methods);
  if (is_controller) {
    add_volume_methods(methods, client);
    add_publication_methods(methods, client);
    add_snapshot_methods(methods, client);
    add_group_controller_service(methods, client);
  } else {
    add_node_service(methods, client, config);
  }
  const GrpcServer server{socket_path, methods};
  logging::log_info("listening", {{"socket", socket_path}, {"version", get_release().version}});
  reactor::wait_for_stop_signal(signals);
  client.cancel_calls();
}

}  // namespace
}  // namespace keel::csi

int main(int argument_count, char** arguments) try {
  CLI::App app{"Keel's CSI driver. KEEL_CONFIG names its client configuration.", "keel-csi"};
  std::string plugin;
  std::string socket_path;
  app.add_option("PLUGIN", plugin,
                 "controller needs an administrator's token, and node that of its host")
      ->check(CLI::IsMember({"controller", "node"}))
      ->required();
  app.add_option("--socket", socket_path, "The Unix socket to listen on")
      ->type_name("PATH")
      ->required();
  app.set_version_flag("--version", fmt::format("keel-csi {}", keel::get_release().version));
  CLI11_PARSE(app, argument_count, arguments);
  keel::csi::run_plugin(plugin == "controller", socket_path);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "keel-csi: {}\n", error.what());
  return 1;
}
