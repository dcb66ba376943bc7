#pragma once

#include <string>

#include "dev/layout.h"

namespace keel::dev {

// Writes the configuration of every service and of clients, and any secret that is missing.
void write_config_files(const Layout& layout);
void write_config_file(const Layout& layout, const Service& service);

// Returns `byte_count` unpredictable bytes in hexadecimal.
std::string generate_random_hex(std::size_t byte_count);

}  // namespace keel::dev
