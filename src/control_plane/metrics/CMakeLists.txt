keel_add_library(metrics keel_api keel_config keel_http keel_logging keel_reactor PkgConfig::prometheus)
