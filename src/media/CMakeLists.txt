keel_add_library(media keel_reactor keel_qos PkgConfig::uring)
