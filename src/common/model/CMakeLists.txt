keel_add_library(model keel_base)
target_compile_definitions(keel_model PRIVATE KEEL_VERSION="${PROJECT_VERSION}")
