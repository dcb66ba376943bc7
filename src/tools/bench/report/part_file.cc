#include "tools/bench/report/part_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <system_error>
#include <utility>

#include "tools/bench/report/measurement_codec.h"
#include "tools/bench/report/report_format.h"

namespace keel::bench {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kFormat = "keel-bench-part-3";

// The results of all parts for one phase.
struct PhaseResults {
  std::deque<VolumePlan> plans;
  std::map<const Group*, const VolumePlan*> first_plans;
  std::deque<Measurement> measurements;
  std::map<const Group*, LatencyTimeline> timelines;
  std::vector<VolumeResult> results;
};

void add_totals(const Json& totals, Report& report) {
  const auto get_count = [&](const char* key) { return totals.at(key).get<std::uint64_t>(); };
  if (report.interface_name.empty()) {
    totals.at("interface").get_to(report.interface_name);
    totals.at("seed").get_to(report.random_seed);
    totals.at("worker_cpus").get_to(report.worker_cpus);
  }
  if (report.first_refusal.empty()) totals.at("first_refusal").get_to(report.first_refusal);
  if (report.first_error.empty()) totals.at("first_error").get_to(report.first_error);
  // These describe the whole cluster. The part that created the last volume has seen them all.
  report.reserved_iops = std::max(report.reserved_iops, get_count("reserved_iops"));
  report.reservable_iops = std::max(report.reservable_iops, get_count("reservable_iops"));
  report.storage_core_count = std::max(report.storage_core_count, get_count("storage_core_count"));
  report.worker_count += get_count("worker_count");
  report.volume_count += get_count("volume_count");
  report.refused_volume_count += get_count("refused_volume_count");
  report.working_set_bytes += get_count("working_set_bytes");
  report.checked_block_count += get_count("checked_block_count");
  report.error_count += get_count("error_count");
}

void add_group_results(const Json& json, const Group& group, const Phase& phase,
                       PhaseResults& merged) {
  LatencyTimeline* timeline = nullptr;
  for (const Json& steps : json.value("timelines", Json::array())) {
    timeline = &merged.timelines.try_emplace(&group, phase.duration).first->second;
    merge_timeline(steps, *timeline);
  }
  for (const Json& volume : json.at("volumes")) {
    VolumePlan& plan = merged.plans.emplace_back(VolumePlan{.group = &group});
    merged.results.push_back(decode_result(volume, plan, merged.measurements.emplace_back()));
    merged.results.back().timeline = timeline;
    merged.first_plans.try_emplace(&group, &plan);
  }
}

// Holds one record in memory at a time.
class PartReader {
 public:
  explicit PartReader(const std::filesystem::path& path)
      : path_(path), file_(path, std::ios::binary) {
    if (!file_ || std::filesystem::is_directory(path)) reject_file("is not a readable file");
    if (!is_empty()) header_ = read_record();
    if (!is_empty() && (!header_.is_object() || header_["format"] != kFormat)) {
      reject_file("was not written by `keel bench --part` of this version");
    }
    next_record_ = read_record();
  }

  // Its part died before it knew the start time.
  bool is_empty() const { return std::filesystem::is_empty(path_); }
  const std::filesystem::path& get_path() const { return path_; }
  const Json& get_header() const { return header_; }
  const Json& get_totals() const { return totals_; }  // Null before the first phase.
  // Call it after taking every phase.
  bool has_finished() const { return next_record_.is_object(); }

  // Returns null if the part did not complete `phase`. Call it in the order of the phases.
  Json take_phase(const Phase& phase) {
    if (!next_record_.contains("phase") || next_record_["phase"] != phase.name) return {};
    return std::exchange(next_record_, read_record());
  }

  [[noreturn]] void reject_file(std::string_view reason) const {
    throw Error(StatusCode::kInvalidArgument, fmt::format("{} {}", path_.string(), reason));
  }

 private:
  // Returns null at the end of the file, which may be inside a record.
  Json read_record() {
    Json record = Json::from_cbor(file_, /*strict=*/false, /*allow_exceptions=*/false);
    if (!record.is_object()) return {};
    if (record.contains("totals")) totals_ = record["totals"];
    return record;
  }

  std::filesystem::path path_;
  std::ifstream file_;
  Json header_;
  Json next_record_;
  Json totals_;
};

using PartReaders = std::map<std::uint32_t, PartReader>;  // By Part::index.

PartReaders open_parts(const Scenario& scenario, std::span<const std::filesystem::path> paths) {
  PartReaders parts;
  for (const std::filesystem::path& path : paths) {
    PartReader part{path};
    if (part.is_empty()) continue;
    const Json header = part.get_header();
    if (header.at("scenario_checksum") != scenario.checksum) {
      part.reject_file("is from another scenario; give every part and --merge the same file");
    }
    if (header.at("index") >= header.at("count") || header.at("count") > Part::kCountMax) {
      part.reject_file("has an invalid --part");
    }
    for (const auto& [index, other] : parts) {
      if (header.at("count") != other.get_header().at("count")) {
        part.reject_file("has another number of parts than " + other.get_path().string());
      }
      const bool is_same_run = header.at("start_time") == other.get_header().at("start_time");
      if (is_same_run && header.at("index") != index) continue;
      part.reject_file(fmt::format("has {} {}",
                                   is_same_run ? "the same --part as" : "another --start-at than",
                                   other.get_path().string()));
    }
    parts.emplace(header.at("index"), std::move(part));
  }
  if (parts.empty()) throw Error(StatusCode::kInvalidArgument, "every file of --merge is empty");
  return parts;
}

// Only the cluster knows a tier's reservation, on which a rate can depend. So the volumes take
// their settings from a volume of their group that has a result.
void add_missing_part(const Scenario& scenario, const Phase& phase, const Part& part,
                      PhaseResults& merged) {
  static const Measurement empty_measurement;
  for (VolumePlan& plan : plan_volumes(scenario, part)) {
    if (std::ranges::count(phase.group_names, plan.group->name) == 0) continue;
    if (const auto sibling = merged.first_plans.find(plan.group);
        sibling != merged.first_plans.end()) {
      plan.qos = sibling->second->qos;
      plan.p99_budget = sibling->second->p99_budget;
    }
    plan.rate_share = phase.rate_share;
    merged.results.push_back({&merged.plans.emplace_back(plan), &empty_measurement});
  }
}

// Returns nothing unless a part has completed the phase.
std::optional<PhaseReport> merge_phase(const Scenario& scenario, const Phase& phase,
                                       const PhaseReport* baseline, PartReaders& parts,
                                       std::uint32_t part_count) {
  PhaseResults merged;
  std::vector<PartReport> part_reports(part_count, {.is_missing = true});
  const auto summarize_part = [&](std::uint32_t index, std::size_t first_result_index) {
    PhaseReport report =
        summarize_phase(phase, std::span{merged.results}.subspan(first_result_index), nullptr);
    part_reports[index].total = std::move(report.total);
    part_reports[index].generator_lateness = report.generator_lateness;
  };
  for (auto& [index, part] : parts) {
    const Json record = part.take_phase(phase);
    if (record.is_null()) continue;
    const std::size_t first_result_index = merged.results.size();
    const Json& groups = record.at("groups");
    for (const Group& group : scenario.groups) {
      if (groups.contains(group.name)) add_group_results(groups[group.name], group, phase, merged);
    }
    part_reports[index] = {.start_delay = Duration{record.at("start_delay_ns").get<std::int64_t>()},
                           .counters = record.at("counters").get<Counters>()};
    summarize_part(index, first_result_index);
  }
  if (std::ranges::all_of(part_reports, &PartReport::is_missing)) return std::nullopt;
  for (std::uint32_t index = 0; index < part_count; ++index) {
    if (!part_reports[index].is_missing) continue;
    const std::size_t first_result_index = merged.results.size();
    add_missing_part(scenario, phase, {.index = index, .count = part_count}, merged);
    summarize_part(index, first_result_index);
  }
  std::ranges::sort(merged.results, {}, [](const VolumeResult& result) {
    return std::pair{result.plan->group, result.plan->index};
  });
  PhaseReport report = summarize_phase(phase, merged.results, baseline);
  for (const PartReport& part : part_reports) add_counters(report.counters, part.counters);
  report.parts = std::move(part_reports);
  return report;
}

}  // namespace

PartWriter::PartWriter(const std::filesystem::path& path)
    : path_(path), file_(path, std::ios::binary) {
  flush_file();
}

void PartWriter::write_header(const Scenario& scenario, const Part& part) {
  write_record({{"format", kFormat},
                {"scenario_checksum", scenario.checksum},
                {"index", part.index},
                {"count", part.count},
                {"start_time", part.start_time.time_since_epoch().count()}});
}

void PartWriter::write_phase(const Report& report, const Phase& phase,
                             std::span<const VolumeResult> results, const Counters& counters,
                             Duration start_delay) {
  Json groups = Json::object();
  std::set<const LatencyTimeline*> timelines{nullptr};
  for (const VolumeResult& result : results) {
    Json& group = groups[result.plan->group->name];
    group["volumes"].push_back(encode_result(result));
    if (timelines.insert(result.timeline).second) {
      group["timelines"].push_back(encode_timeline(*result.timeline));
    }
  }
  write_record({{"totals", encode_totals(report)},
                {"phase", phase.name},
                {"counters", counters},
                {"start_delay_ns", start_delay.count()},
                {"groups", std::move(groups)}});
}

void PartWriter::write_end(const Report& report) {
  write_record({{"totals", encode_totals(report)}});
}

void PartWriter::write_record(const Json& record) {
  Json::to_cbor(record, file_);
  flush_file();
}

void PartWriter::flush_file() {
  if (file_.flush()) return;
  throw Error(StatusCode::kInternal, fmt::format("cannot write {}: {}", path_.string(),
                                                 std::generic_category().message(errno)));
}

MergedReport merge_parts(const Scenario& scenario,
                         std::span<const std::filesystem::path> paths) try {
  PartReaders parts = open_parts(scenario, paths);
  const std::uint32_t part_count = parts.begin()->second.get_header().at("count");
  MergedReport merged;
  Report& report = merged.report;
  for (const Phase& phase : scenario.phases) {
    auto phase_report =
        merge_phase(scenario, phase, report.find_phase(phase.baseline), parts, part_count);
    for (std::uint32_t index = 0; index < part_count; ++index) {
      if (!phase_report || phase_report->parts[index].is_missing)
        merged.incomplete_indexes.insert(index);
    }
    if (phase_report) report.phases.push_back(*std::move(phase_report));
  }
  for (auto& [index, part] : parts) {
    if (!part.has_finished()) merged.incomplete_indexes.insert(index);
    if (!part.get_totals().is_null()) add_totals(part.get_totals(), report);
  }
  return merged;
} catch (const Error&) {
  throw;
} catch (const std::exception& error) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("a file of --merge is damaged; copy them again: {}", error.what()));
}

}  // namespace keel::bench
