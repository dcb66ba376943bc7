keel_add_library(mapping keel_agent)
