keel_add_library(client keel_replication PkgConfig::gcrypt)
