#pragma once

#include <nlohmann/json_fwd.hpp>

#include "tools/bench/report/report.h"

// The lossless form of everything that summarize_phase() reads. The decoders throw
// nlohmann::json::exception or std::out_of_range for malformed input.

namespace keel::bench {

// Omits the volume's group and timeline.
nlohmann::json encode_result(const VolumeResult& result);
// Returns a result that refers to `plan` and `measurement`, which it fills in.
VolumeResult decode_result(const nlohmann::json& json, VolumePlan& plan, Measurement& measurement);

nlohmann::json encode_timeline(const LatencyTimeline& timeline);
// Adds the samples of `json` to `timeline`.
void merge_timeline(const nlohmann::json& json, LatencyTimeline& timeline);

}  // namespace keel::bench
