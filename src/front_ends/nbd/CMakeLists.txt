keel_add_library(nbd keel_base keel_exports keel_io keel_logging)
