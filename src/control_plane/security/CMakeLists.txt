keel_add_library(security keel_config keel_wire OpenSSL::SSL)
