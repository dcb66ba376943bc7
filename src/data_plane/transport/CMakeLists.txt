keel_add_library(transport keel_wire)
