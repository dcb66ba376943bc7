#pragma once

#include "control_plane/api/volume.h"
#include "tools/cli/arguments.h"

// What other commands share with those of volume_commands.cc.
namespace keel::cli {

void print_volume(const api::VolumeInfo& volume, Format format);
// Adds the options of `keel volume create`, and returns --size. `request` must outlive `command`.
CLI::Option* add_creation_options(CLI::App& command, api::CreateVolumeRequest& request);

void add_transfer_commands(CLI::App& volume);

}  // namespace keel::cli
