keel_add_library(io keel_base)
