#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"

namespace keel::metrics {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Returns `labels` with one more.
Labels add_label(Labels labels, std::string_view name, std::string_view value);

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The samples of one scrape. Their values are copied from counters that have one owner each, so
// unlike a prometheus::Registry, metrics add no shared atomic to the code that counts.
class MetricSet {
 public:
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const Labels& labels = {});
  void add_counter(std::string_view name, std::string_view help, double value,
                   const Labels& labels = {});
  void add_families(std::vector<prometheus::MetricFamily> families);

  // Returns Prometheus's text format.
  std::string format_text() &&;

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, const Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace keel::metrics
