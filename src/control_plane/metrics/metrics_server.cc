#include "control_plane/metrics/metrics_server.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "common/logging/log.h"
#include "common/model/release.h"
#include "common/reactor/socket_setup.h"
#include "control_plane/api/access.h"
#include "control_plane/http/pooled_server.h"

namespace keel::metrics {
namespace {

constexpr std::size_t kThreadCountMax = 2;
constexpr std::size_t kConnectionCountMax = 64;

void add_process_metrics(MetricSet& metrics, std::time_t start_time) {
  metrics.add_gauge("keel_build_info", "Always 1.", 1, {{"version", get_release().version}});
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

bool is_authorized(const http::Request& request, const MetricsConfig& config) {
  const std::string token = api::parse_bearer_token(request.get_header("Authorization"));
  return !config.token_hash || security::compute_sha256(token) == *config.token_hash;
}

}  // namespace

MetricsServer::MetricsServer(const std::optional<MetricsConfig>& config, Collector collect_metrics,
                             const std::vector<unsigned>& cpus) {
  if (!config) return;
  const auto handle_request = [config, collect_metrics = std::move(collect_metrics),
                               start_time = std::time(nullptr)](const http::Request& request) {
    if (request.method != "GET" || request.path != "/metrics")
      return http::Response{404, "this port serves only GET /metrics\n", "text/plain"};
    if (!is_authorized(request, *config)) {
      return http::Response{401,
                            "send the bearer token whose hash is metrics_token_sha256\n",
                            "text/plain",
                            {{"WWW-Authenticate", "Bearer"}}};
    }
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
  server_ = std::make_unique<http::PooledServer>(reactor::open_tcp_listener(config->endpoint),
                                                 options, handle_request);
  logging::log_info("serving metrics", {{"endpoint", to_string(config->endpoint)}});
}

MetricsServer::~MetricsServer() = default;

}  // namespace keel::metrics
