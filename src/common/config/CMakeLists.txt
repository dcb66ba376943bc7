keel_add_library(config keel_base PkgConfig::toml absl::strings absl::time)
