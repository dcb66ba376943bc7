#pragma once

#include "tools/setup/config_generator.h"

namespace keel::setup {

// Throws Error, naming the file and the key, if a daemon or a client would refuse one of `files`.
// It reads no credential, so it can run before they exist.
void check_config_files(const ConfigFiles& files);

}  // namespace keel::setup
