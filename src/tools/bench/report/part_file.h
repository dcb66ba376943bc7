#pragma once

#include <filesystem>
#include <fstream>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <span>

#include "tools/bench/report/report.h"
#include "tools/bench/scenario/part.h"

// A part's file holds its measurements before any quantile is taken, so merging loses nothing. It
// is a sequence of CBOR records: a header, one for each phase that the part ran, and one for the
// end of the run.

namespace keel::bench {

// Every method throws Error if the file cannot be written.
class PartWriter {
 public:
  explicit PartWriter(const std::filesystem::path& path);

  // It must be the first record, and `part` must have its start time.
  void write_header(const Scenario& scenario, const Part& part);
  // `report` supplies the setup and the totals so far. See PartReport for the last two parameters.
  void write_phase(const Report& report, const Phase& phase, std::span<const VolumeResult> results,
                   const Counters& counters, Duration start_delay);
  void write_end(const Report& report);

 private:
  void write_record(const nlohmann::json& record);
  void flush_file();

  std::filesystem::path path_;
  std::ofstream file_;
};

struct MergedReport {
  Report report;  // Of the phases that any part has completed.
  // The parts that have no file, missed a phase, or did not finish.
  std::set<std::uint32_t> incomplete_indexes;
};

// Returns the report that one process with all volumes would have made. The volumes of a part
// without a result offer their load and complete none of it. Throws Error with kInvalidArgument
// unless `paths` are distinct parts of one run of `scenario`.
MergedReport merge_parts(const Scenario& scenario, std::span<const std::filesystem::path> paths);

}  // namespace keel::bench
