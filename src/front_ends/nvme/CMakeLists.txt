keel_add_library(nvme keel_base keel_exports keel_io keel_security absl::strings)
