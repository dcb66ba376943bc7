keel_add_library(model keel_base)
