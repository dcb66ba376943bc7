keel_add_library(store keel_io)
