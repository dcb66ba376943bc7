keel_add_library(nbd keel_base keel_io keel_logging keel_qos)
