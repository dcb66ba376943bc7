keel_add_library(dev keel_config)
