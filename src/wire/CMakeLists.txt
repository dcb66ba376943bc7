keel_add_library(wire keel_io keel_qos OpenSSL::Crypto)
