// Measures data_plane/rpc on loopback between two cores, beside bare UDP. The
// protocols alternate, and each row is one run.
//
// A lone exchange is the only one in flight, on a random one of 300 or 3,000 connections. Its
// CPU time is that of the core's working polls; "own" leaves out the port's receive and flush
// calls.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>

#include "common/reactor/thread.h"
#include "protocols.h"

namespace keel::rpc_probe {
namespace {

struct Options {
  std::array<unsigned, 2> cpus{0, 1};
  double seconds = 1;
  unsigned repeat_count = 3;
  std::string filter;
};

struct Case {
  std::string name;
  Workload workload;
};

struct Times {
  Duration busy_time;
  Duration port_time;
};

Times take_times(TimedCore& core) {
  return {std::exchange(core.busy_time, {}), std::exchange(core.port_time, {})};
}

template <typename Protocol>
void run_case(const Options& options, const Case& load, std::size_t mtu_bytes,
              std::string_view protocol_name) {
  const std::string name = fmt::format("{}, MTU {}, {}", load.name, mtu_bytes, protocol_name);
  if (name.find(options.filter) == std::string::npos) return;
  TimedCore server_core{mtu_bytes};
  auto [listener, endpoint] = server_core.listen();
  typename Protocol::Server server{server_core, std::move(listener), load.workload};
  TimedCore core{mtu_bytes};
  std::jthread server_thread;
  if (options.cpus[0] == options.cpus[1]) {
    core.other_core = &server_core;
  } else {
    server_thread = reactor::start_thread("server", options.cpus[0],
                                          [&] { server_core.reactor.run_until_stopped(); });
  }
  const auto run_for = [&](Duration duration) {
    for (const TimePoint end = BootClock::now() + duration; core.scheduler.get_time() < end;)
      core.run_once();
  };
  ReplyCallback callback;
  typename Protocol::Client client{core, endpoint, load.workload, callback};
  run_for(50ms);

  const Buffer data = fill_buffer(core.buffers, load.workload.get_request_block_count());
  RandomEngine random;
  std::uint64_t reply_count = 0;
  callback = [&] {
    ++reply_count;
    client.send_request(random() % load.workload.peer_count, data);
  };
  for (std::size_t index = 0; index < load.workload.depth; ++index) callback();
  const auto take_server_times = [&] {
    if (!server_thread.joinable()) return take_times(server_core);
    return server_core.reactor.call([&] { return take_times(server_core); }).get();
  };
  run_for(300ms);
  take_server_times();
  take_times(core);
  reply_count = 0;
  run_for(std::chrono::duration_cast<Duration>(options.seconds * 1s));
  const Times client_times = take_times(core);
  const Times server_times = take_server_times();
  server_core.reactor.stop();
  server_thread = {};

  const auto count = static_cast<double>(reply_count);
  const auto divide = [&](Duration time) {
    return static_cast<double>(time.count()) / 1e3 / count;
  };
  fmt::print(
      "{:36} {:9.0f} {:6.2f} {:7.2f} {:6.2f} {:7.2f} {:6.2f}\n", name, count / options.seconds,
      count * load.workload.block_count * kBlockBytes / options.seconds / 1e9,
      divide(server_times.busy_time), divide(server_times.busy_time - server_times.port_time),
      divide(client_times.busy_time), divide(client_times.busy_time - client_times.port_time));
  std::fflush(stdout);
}

void run_cases(const Options& options) {
  reactor::set_allowed_cpus(std::span{options.cpus}.last(1));
  fmt::print("{:36} {:>9} {:>6} {:>7} {:>6} {:>7} {:>6}  (microseconds an exchange)\n", "case",
             "per second", "GB/s", "server", "own", "client", "own");
  const std::vector<Case> cases{
      {"lone check of 300", {.block_count = 0, .peer_count = 300}},
      {"lone read of 300", {.peer_count = 300}},
      {"lone write of 300", {.is_write = true, .peer_count = 300}},
      {"lone read of 3000", {.peer_count = 3000}},
      {"4 KiB reads", {.is_bulk = true, .depth = 128}},
      {"4 KiB writes", {.is_write = true, .is_bulk = true, .depth = 128}},
      {"64 KiB reads", {.is_bulk = true, .block_count = kChunkBlockCount, .depth = 16}},
      {"64 KiB writes",
       {.is_write = true, .is_bulk = true, .block_count = kChunkBlockCount, .depth = 16}}};
  for (const Case& load : cases) {
    for (unsigned repeat = 0; repeat < options.repeat_count; ++repeat) {
      for (const std::size_t mtu_bytes : {9000, 1500}) {
        // Its packets do not mix messages, so it is no limit for batches of small ones.
        if (!load.workload.is_bulk || load.workload.block_count > 1)
          run_case<BareProtocol>(options, load, mtu_bytes, "bare");
        run_case<RpcProtocol>(options, load, mtu_bytes, "rpc");
      }
    }
  }
}

}  // namespace
}  // namespace keel::rpc_probe

int main(int argument_count, char** arguments) try {
  keel::rpc_probe::Options options;
  CLI::App app{"Measures the rpc module on loopback"};
  app.add_option("--cpus", options.cpus, "The CPUs of the server and of the client; may be equal");
  app.add_option("--seconds", options.seconds, "The duration of each run");
  app.add_option("--repeats", options.repeat_count, "The runs of each case");
  app.add_option("--filter", options.filter, "Runs only the rows whose name contains this text");
  CLI11_PARSE(app, argument_count, arguments);
  keel::rpc_probe::run_cases(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
