#pragma once

#include <filesystem>
#include <fstream>
#include <nlohmann/json_fwd.hpp>
#include <span>

#include "tools/bench/report/report.h"
#include "tools/bench/scenario/part.h"

// A part's file holds its measurements before any quantile is taken, so merging loses nothing. It
// is a sequence of CBOR records: a header, one for each phase, and one for the end of the run.

namespace keel::bench {

// Every method throws Error if the file cannot be written.
class PartWriter {
 public:
  explicit PartWriter(const std::filesystem::path& path);

  // It must be the first record, and `part` must have its start time.
  void write_header(const Scenario& scenario, const Part& part);
  // `report` supplies the setup and the counters so far.
  void write_phase(const Report& report, std::span<const VolumeResult> results);
  void write_end(const Report& report);

 private:
  void write_record(const nlohmann::json& record);
  void flush_file();

  std::filesystem::path path_;
  std::ofstream file_;
};

struct MergedReport {
  Report report;  // Of the phases that every part has completed.
  std::vector<std::filesystem::path> incomplete_paths;
};

// Returns the report that one process with all volumes would have made. Throws Error with
// kInvalidArgument unless `paths` are exactly the parts of one run of `scenario`.
MergedReport merge_parts(const Scenario& scenario, std::span<const std::filesystem::path> paths);

}  // namespace keel::bench
