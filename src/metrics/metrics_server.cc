#include "metrics/metrics_server.h"

#include <fcntl.h>
#include <httplib.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "logging/log.h"
#include "reactor/socket_setup.h"
#include "reactor/thread.h"

namespace keel::metrics {
namespace {

constexpr std::size_t kThreadCount = 2;

void add_process_metrics(MetricSet& metrics, std::time_t start_time) {
  metrics.add_gauge("keel_build_info", "Always 1.", 1, {{"version", KEEL_VERSION}});
  metrics.add_gauge("process_start_time_seconds", "Unix time at which the daemon started.",
                    start_time);
  metrics.add_counter("process_cpu_seconds_total", "User and system time, including polling.",
                      static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  std::uint64_t page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory.",
                    resident_page_count * getpagesize());
}

// httplib's own bind sets SO_REUSEPORT, which would let two daemons share the port.
struct ListeningServer final : httplib::Server {
  explicit ListeningServer(const Endpoint& endpoint) {
    const reactor::FileDescriptor listener = reactor::open_tcp_listener(endpoint);
    if (fcntl(listener.get(), F_SETFL, /*blocking*/ 0) != 0 ||
        (svr_sock_ = fcntl(listener.get(), F_DUPFD_CLOEXEC, 0)) < 0) {
      reactor::throw_system_error("set up", to_string(endpoint));
    }
    new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    set_keep_alive_max_count(1);  // An idle connection would occupy a thread.
    set_payload_max_length(0);
  }
};

}  // namespace

std::optional<Endpoint> read_metrics_endpoint(const config::Table& table) {
  constexpr std::string_view kKey = "metrics_listen";
  return table.has_key(kKey) ? std::optional{table.get_endpoint(kKey)} : std::nullopt;
}

MetricsServer::MetricsServer(const std::optional<Endpoint>& endpoint, Collector collect_metrics,
                             const std::vector<unsigned>& cpus) {
  if (!endpoint) return;
  server_ = std::make_unique<ListeningServer>(*endpoint);
  server_->Get("/metrics",
               [collect_metrics = std::move(collect_metrics), start_time = std::time(nullptr)](
                   const httplib::Request&, httplib::Response& response) {
                 MetricSet metrics;
                 add_process_metrics(metrics, start_time);
                 collect_metrics(metrics);
                 response.set_content(std::move(metrics).format_text(),
                                      "text/plain; version=0.0.4; charset=utf-8");
               });
  thread_ =
      reactor::start_thread_on_cpus("keel-metrics", cpus, [this] { server_->listen_after_bind(); });
  // stop() has no effect before the server runs.
  while (!server_->is_running()) std::this_thread::yield();
  logging::log_info("serving metrics", {{"endpoint", to_string(*endpoint)}});
}

MetricsServer::~MetricsServer() {
  if (server_) server_->stop();
}

}  // namespace keel::metrics
