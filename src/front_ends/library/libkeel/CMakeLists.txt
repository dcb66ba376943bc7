# libkeel.so: the C and C++ APIs for applications.
add_library(keel_shared SHARED c_api.cc)
add_library(keel::keel ALIAS keel_shared)
target_compile_features(keel_shared INTERFACE cxx_std_20)
target_include_directories(keel_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(keel_shared PRIVATE keel_library)
target_link_options(keel_shared PRIVATE LINKER:--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(
  keel_shared PROPERTIES OUTPUT_NAME keel EXPORT_NAME keel VERSION ${PROJECT_VERSION}
                         SOVERSION ${PROJECT_VERSION_MAJOR}
                         LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
