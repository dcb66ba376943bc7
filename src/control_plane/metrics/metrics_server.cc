#include "control_plane/metrics/metrics_server.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "common/logging/log.h"
#include "common/reactor/socket_setup.h"
#include "control_plane/http/pooled_server.h"

namespace keel::metrics {
namespace {

constexpr std::size_t kThreadCountMax = 2;
constexpr std::size_t kConnectionCountMax = 64;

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

}  // namespace

std::optional<Endpoint> read_metrics_endpoint(const config::Table& table) {
  constexpr std::string_view kKey = "metrics_listen";
  return table.has_key(kKey) ? std::optional{table.get_endpoint(kKey)} : std::nullopt;
}

MetricsServer::MetricsServer(const std::optional<Endpoint>& endpoint, Collector collect_metrics,
                             const std::vector<unsigned>& cpus) {
  if (!endpoint) return;
  const auto handle_request = [collect_metrics = std::move(collect_metrics),
                               start_time = std::time(nullptr)](const http::Request& request) {
    if (request.method != "GET" || request.path != "/metrics")
      return http::Response{404, "this port serves only GET /metrics\n", "text/plain"};
    MetricSet metrics;
    add_process_metrics(metrics, start_time);
    collect_metrics(metrics);
    return http::Response{200, std::move(metrics).format_text(),
                          "text/plain; version=0.0.4; charset=utf-8"};
  };
  const http::PooledServerOptions options{
      .thread_count_max = kThreadCountMax,
      .server = {.new_connection_count_max = kConnectionCountMax,
                 .established_connection_count_max = kConnectionCountMax,
                 .thread_name = "keel-metrics",
                 .cpus = cpus}};
  server_ = std::make_unique<http::PooledServer>(reactor::open_tcp_listener(*endpoint), options,
                                                 handle_request);
  logging::log_info("serving metrics", {{"endpoint", to_string(*endpoint)}});
}

MetricsServer::~MetricsServer() = default;

}  // namespace keel::metrics
