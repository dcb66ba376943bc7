keel_add_library(transport keel_rpc keel_wire)
