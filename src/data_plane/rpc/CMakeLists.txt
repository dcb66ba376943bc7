keel_add_library(rpc keel_io keel_qos absl::flat_hash_map PkgConfig::gcrypt OpenSSL::Crypto)
