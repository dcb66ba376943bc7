keel_add_library(base Boost::headers fmt::fmt PkgConfig::isal absl::flat_hash_map)
