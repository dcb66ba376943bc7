# Adds every directory below `root` that has a CMakeLists.txt.
function(keel_add_subdirectories root)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${root}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Defines the static library keel_<name> from the .cc files of the current directory, and of its
# subdirectories that have no CMakeLists.txt. The remaining arguments are the targets that it
# depends on.
function(keel_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc */*.cc)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH directory)
    if(NOT directory STREQUAL CMAKE_CURRENT_SOURCE_DIR AND EXISTS ${directory}/CMakeLists.txt)
      list(REMOVE_ITEM sources ${source})
    endif()
  endforeach()
  if(sources)
    add_library(keel_${name} STATIC ${sources})
    keel_use_precompiled_headers(keel_${name} library)
    set(scope PUBLIC)
  else()
    add_library(keel_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(keel_${name} ${scope} ${PROJECT_SOURCE_DIR}/src
                                                   ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(keel_${name} ${scope} ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the .cc files of the current directory. The
# remaining arguments are the targets that it depends on.
function(keel_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  keel_use_precompiled_headers(${name}_test test)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} keel_test_main)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                ${PROJECT_BINARY_DIR}/test_bin)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600 LABELS ${name})
endfunction()

# The same for a program that starts no thread, in which ThreadSanitizer could find nothing.
function(keel_add_single_threaded_test name)
  if(NOT KEEL_SANITIZERS STREQUAL thread)
    keel_add_test(${name} ${ARGN})
  endif()
endfunction()

# Defines the libFuzzer program <name>_fuzzer from the .cc files of the current directory. The
# remaining arguments are the targets that it depends on. Without KEEL_FUZZ it only has compile
# commands, for the linters.
function(keel_add_fuzzer name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  if(KEEL_FUZZ)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endif()
endfunction()
