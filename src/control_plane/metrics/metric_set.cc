#include "control_plane/metrics/metric_set.h"

#include <prometheus/text_serializer.h>

namespace keel::metrics {

using prometheus::MetricFamily;
using prometheus::MetricType;

Labels add_label(Labels labels, std::string_view name, std::string_view value) {
  labels.push_back({std::string{name}, std::string{value}});
  return labels;
}

void MetricSet::add_gauge(std::string_view name, std::string_view help, double value,
                          const Labels& labels) {
  add_sample(name, help, MetricType::Gauge, labels).gauge.value = value;
}

void MetricSet::add_counter(std::string_view name, std::string_view help, double value,
                            const Labels& labels) {
  add_sample(name, help, MetricType::Counter, labels).counter.value = value;
}

void MetricSet::add_families(std::vector<MetricFamily> families) {
  for (MetricFamily& family : families) std::swap(families_[family.name], family);
}

std::string MetricSet::format_text() && {
  std::vector<MetricFamily> families;
  families.reserve(families_.size());
  for (auto& [name, family] : families_) families.push_back(std::move(family));
  return prometheus::TextSerializer{}.Serialize(families);
}

prometheus::ClientMetric& MetricSet::add_sample(std::string_view name, std::string_view help,
                                                MetricType type, const Labels& labels) {
  MetricFamily& family = families_[std::string{name}];
  if (family.metric.empty()) family = {std::string{name}, std::string{help}, type};
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  sample.label = labels;
  return sample;
}

}  // namespace keel::metrics
