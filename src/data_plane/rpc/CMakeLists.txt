keel_add_library(rpc keel_io keel_qos absl::flat_hash_map keel_gmac_library OpenSSL::Crypto)
