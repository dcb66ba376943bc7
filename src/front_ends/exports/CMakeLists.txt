keel_add_library(exports keel_base keel_qos)
