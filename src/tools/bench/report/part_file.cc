#include "tools/bench/report/part_file.h"

#include <fmt/core.h>

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <system_error>

#include "tools/bench/report/measurement_codec.h"
#include "tools/bench/report/report_format.h"

namespace keel::bench {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kFormat = "keel-bench-part-2";

// The results of all parts for one phase.
struct PhaseResults {
  std::deque<VolumePlan> plans;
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
  }
}

// Holds one record in memory at a time.
class PartReader {
 public:
  explicit PartReader(const std::filesystem::path& path)
      : path_(path), file_(path, std::ios::binary) {
    if (!file_ || std::filesystem::is_directory(path)) reject_file("is not a readable file");
    header_ = read_record();
    if (!header_.is_object() || header_["format"] != kFormat) {
      reject_file("was not written by `keel bench --part` of this version");
    }
  }

  const std::filesystem::path& get_path() const { return path_; }
  const Json& get_header() const { return header_; }
  const Json& get_totals() const { return totals_; }  // Null before the first phase.

  // Returns null at the end of the file, which may be inside a record.
  Json read_record() {
    Json record = Json::from_cbor(file_, /*strict=*/false, /*allow_exceptions=*/false);
    if (!record.is_object()) return {};
    if (record.contains("totals")) totals_ = record["totals"];
    return record;
  }

  [[noreturn]] void reject_file(std::string_view reason) const {
    throw Error(StatusCode::kInvalidArgument, fmt::format("{} {}", path_.string(), reason));
  }

 private:
  std::filesystem::path path_;
  std::ifstream file_;
  Json header_;
  Json totals_;
};

using PartReaders = std::map<std::uint32_t, PartReader>;  // By Part::index.

PartReaders open_parts(const Scenario& scenario, std::span<const std::filesystem::path> paths) {
  PartReaders parts;
  for (const std::filesystem::path& path : paths) {
    PartReader part{path};
    const Json header = part.get_header();
    if (header.at("scenario_checksum") != scenario.checksum) {
      part.reject_file("is from another scenario; give every part and --merge the same file");
    }
    if (header.at("count") != paths.size()) {
      part.reject_file(fmt::format("is one of {} parts, but --merge has {} files",
                                   header.at("count").dump(), paths.size()));
    }
    for (const auto& [index, other] : parts) {
      const bool is_same_run = header.at("start_time") == other.get_header().at("start_time");
      if (is_same_run && header.at("index") != index) continue;
      part.reject_file(fmt::format("has {} {}",
                                   is_same_run ? "the same --part as" : "another --start-at than",
                                   other.get_path().string()));
    }
    parts.emplace(header.at("index"), std::move(part));
  }
  return parts;
}

// Returns nothing unless every part has completed the phase.
std::optional<PhaseReport> merge_phase(const Scenario& scenario, const Phase& phase,
                                       const PhaseReport* baseline, PartReaders& parts) {
  PhaseResults merged;
  bool is_complete = true;
  for (auto& [index, part] : parts) {
    const Json record = part.read_record();
    is_complete &= record.contains("groups");
    for (const Group& group : scenario.groups) {
      if (!is_complete || !record["groups"].contains(group.name)) continue;
      add_group_results(record["groups"][group.name], group, phase, merged);
    }
  }
  if (!is_complete) return std::nullopt;
  std::ranges::sort(merged.results, {}, [](const VolumeResult& result) {
    return std::pair{result.plan->group, result.plan->index};
  });
  return summarize_phase(phase, merged.results, baseline);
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

void PartWriter::write_phase(const Report& report, std::span<const VolumeResult> results) {
  Json groups = Json::object();
  std::set<const LatencyTimeline*> timelines{nullptr};
  for (const VolumeResult& result : results) {
    Json& group = groups[result.plan->group->name];
    group["volumes"].push_back(encode_result(result));
    if (timelines.insert(result.timeline).second) {
      group["timelines"].push_back(encode_timeline(*result.timeline));
    }
  }
  write_record({{"totals", encode_totals(report)}, {"groups", std::move(groups)}});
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
  MergedReport merged;
  Report& report = merged.report;
  for (const Phase& phase : scenario.phases) {
    auto phase_report = merge_phase(scenario, phase, report.find_phase(phase.baseline), parts);
    if (phase_report) report.phases.push_back(*std::move(phase_report));
  }
  for (auto& [index, part] : parts) {
    if (part.read_record().is_null()) merged.incomplete_paths.push_back(part.get_path());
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
