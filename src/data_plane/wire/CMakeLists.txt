keel_add_library(wire keel_io keel_model keel_qos OpenSSL::Crypto)
