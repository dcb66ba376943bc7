keel_add_library(backup keel_library PkgConfig::curl PkgConfig::expat)
