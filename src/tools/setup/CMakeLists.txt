keel_add_library(setup keel_agent keel_config keel_controller keel_node keel_security
                 nlohmann_json::nlohmann_json)

# `keel cluster init` writes these files, so the program contains them.
set(monitoring_directory ${PROJECT_SOURCE_DIR}/monitoring)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${monitoring_directory}/alerts.yml
                                       ${monitoring_directory}/prometheus.yml)
file(READ ${monitoring_directory}/alerts.yml alert_rules)
file(READ ${monitoring_directory}/prometheus.yml prometheus_config)
configure_file(prometheus_texts.inc.in prometheus_texts.inc @ONLY)
target_include_directories(keel_setup PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
