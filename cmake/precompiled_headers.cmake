# Builds with GCC's sanitizers precompile the library headers that most files include, which saves
# about 2 s of 6 for each file. The ordinary build does not, so a missing #include still fails.

# Makes `target` use the precompiled headers of `kind`, which is library or test.
function(keel_use_precompiled_headers target kind)
  if(TARGET keel_${kind}_headers)
    target_precompile_headers(${target} REUSE_FROM keel_${kind}_headers)
  endif()
endfunction()

if(NOT KEEL_SANITIZERS OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  return()
endif()

# A file whose options do not match reads the headers as text.
add_compile_options(-Wno-error=invalid-pch)

# Defines keel_<kind>_headers, which precompiles the common headers and the remaining arguments.
function(keel_add_precompiled_headers kind)
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  add_library(keel_${kind}_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(keel_${kind}_headers PRIVATE fmt::fmt)
  target_precompile_headers(keel_${kind}_headers PRIVATE
    <algorithm> <atomic> <chrono> <deque> <filesystem> <functional> <map> <memory> <mutex> <random>
    <set> <span> <thread> <variant> <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
    <absl/container/inlined_vector.h> <fmt/format.h> ${ARGN})
endfunction()

keel_add_precompiled_headers(library)
if(BUILD_TESTING)
  keel_add_precompiled_headers(test <gmock/gmock.h>)
  target_link_libraries(keel_test_headers PRIVATE GTest::gmock)
  # The option of an executable, instead of a library's -fPIC.
  set_target_properties(keel_test_headers PROPERTIES POSITION_INDEPENDENT_CODE OFF)
  target_compile_options(keel_test_headers PRIVATE -fPIE)
endif()
