#pragma once

#include <csi.pb.h>

#include "control_plane/api/snapshot.h"
#include "control_plane/api/volume.h"

// The fields that several messages share. Functions throw CallError or Error.
namespace keel::csi {

using Parameters = google::protobuf::Map<std::string, std::string>;

// Accepts the access modes of a single node, with a raw block device or a supported file system.
void validate_capability(const v1::VolumeCapability& capability);
std::string get_file_system_type(const v1::VolumeCapability& capability);

// Returns the least size within `range` that a volume can have, and that is at least `floor_bytes`.
std::uint64_t choose_size(const v1::CapacityRange& range, std::uint64_t floor_bytes);
bool is_size_in_range(std::uint64_t size_bytes, const v1::CapacityRange& range);

// For the parameters of a StorageClass, and those of a VolumeAttributesClass, which override them.
api::CreateVolumeRequest parse_creation_parameters(const Parameters& parameters,
                                                   const Parameters& mutable_parameters = {});
api::UpdateVolumeRequest parse_mutable_parameters(const Parameters& parameters);
// Accepts only those that Kubernetes adds.
void validate_snapshot_parameters(const Parameters& parameters);

v1::Timestamp make_timestamp(std::uint64_t unix_time_ms);
v1::Snapshot describe_snapshot(const api::SnapshotInfo& info);

// A token names the last entry of the previous page, so it outlives that entry and this process.
std::string format_page_token(const std::string& last_id);
std::string parse_page_token(const std::string& token);
int get_page_size(std::int32_t max_entries);

}  // namespace keel::csi
