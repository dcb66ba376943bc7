keel_add_library(qos keel_base keel_io)
