#pragma once

#include "control_plane/api/control_client.h"
#include "tools/cli/arguments.h"

// What other commands share with those of volume_commands.cc.
namespace keel::cli {

void print_volume(const api::VolumeInfo& volume, Format format);
// Returns whether `volume` is the record of an attached snapshot. `client` must have its tenant.
bool is_attached_snapshot(api::ControlClient& client, const api::VolumeInfo& volume);
// Adds the options of `keel volume create`, and returns --size. `request` must outlive `command`.
CLI::Option* add_creation_options(CLI::App& command, api::CreateVolumeRequest& request);

void add_transfer_commands(CLI::App& volume);

}  // namespace keel::cli
