#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "tools/bench/report/report.h"

namespace keel::bench {

// Returns tables with a row for each group, and for each volume if `lists_volumes` is set or the
// run has few volumes.
std::string format_report_tables(const Report& report, bool lists_volumes);

// Returns the fields of `report` except its phases.
nlohmann::ordered_json encode_totals(const Report& report);

// Returns the document that docs/reference/bench.md describes.
std::string format_report_json(const Report& report);

}  // namespace keel::bench
