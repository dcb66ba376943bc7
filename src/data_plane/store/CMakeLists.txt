keel_add_library(store keel_io keel_model absl::btree absl::flat_hash_map absl::inlined_vector)
# Without the instruction, each count of a bitmap word is a library call.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(keel_store PRIVATE -mpopcnt)
  # The shared precompiled header is invalid with other target options.
  set_target_properties(keel_store PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
endif()
# Clang 14 cannot compile coroutines with this check of UBSan.
target_compile_options(keel_store PRIVATE $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
