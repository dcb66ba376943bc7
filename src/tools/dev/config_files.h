#pragma once

#include "tools/dev/layout.h"

namespace keel::dev {

// Writes the configuration of every service and of clients, a new certificate, and any secret
// that is missing.
void write_config_files(const Layout& layout);
void write_config_file(const Layout& layout, const Service& service);
// Generates each token that is missing, and makes the controllers accept it.
void issue_tokens(const Layout& layout);

}  // namespace keel::dev
