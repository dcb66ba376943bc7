keel_add_library(csi keel_csi_messages keel_mapping PkgConfig::blkid PkgConfig::grpc PkgConfig::mount)

add_custom_command(
  OUTPUT csi.pb.cc csi.pb.h
  COMMAND ${KEEL_PROTOBUF_COMPILER} --cpp_out=${CMAKE_CURRENT_BINARY_DIR} csi.proto
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS csi.proto)
# scripts/lint builds only this target.
add_custom_target(keel_csi_message_sources DEPENDS csi.pb.h)
add_library(keel_csi_messages STATIC csi.pb.cc)
add_dependencies(keel_csi_messages keel_csi_message_sources)
target_include_directories(keel_csi_messages SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(keel_csi_messages PUBLIC PkgConfig::protobuf)
