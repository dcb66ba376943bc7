set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

set(CMAKE_BUILD_TYPE "${CMAKE_BUILD_TYPE}" CACHE STRING "Build type")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()
# Line tables are enough for profiles and backtraces, and halve the compile time of -g.
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1 -DNDEBUG")

option(BUILD_TESTING "Build the tests" ON)
option(KEEL_FUZZ "Build the libFuzzer programs of tests/fuzz; needs clang" OFF)
set(KEEL_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition)
if(KEEL_SANITIZERS)
  # With ASan and UBSan, -O1 compiles a third faster than -O2.
  add_compile_options(-O1)
  add_compile_options(-fsanitize=${KEEL_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # With sanitizers, GCC 12 reports false positives in <regex>.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  # Boost.Asio has fences, which ThreadSanitizer ignores. That cannot hide a race.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${KEEL_SANITIZERS})
endif()
if(KEEL_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
  # AddressSanitizer misses an index that stays inside its object or a larger buffer.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
