keel_add_library(xdp keel_reactor PkgConfig::xdp PkgConfig::bpf)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # A prefetch for writing otherwise only reads. CPUs without the instruction ignore it.
  set_source_files_properties(socket.cc PROPERTIES COMPILE_OPTIONS -mprfchw
                                                   SKIP_PRECOMPILE_HEADERS ON)
endif()

# program.cc embeds the object file. libbpf reads the maps' types from the BTF that -g adds.
set(object ${CMAKE_CURRENT_BINARY_DIR}/redirect.bpf.o)
add_custom_command(
  OUTPUT ${object}
  COMMAND ${KEEL_BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -fdebug-compilation-dir=.
          -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c redirect.bpf.c -o ${object}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS redirect.bpf.c)
# A generated source file, unlike the assembler's .incbin, is part of what ccache hashes.
add_custom_command(
  OUTPUT redirect_object.inc
  COMMAND od -An -v -tu1 ${object} | sed "s/[0-9][0-9]*/&,/g" > redirect_object.inc
  DEPENDS ${object} VERBATIM)
# scripts/lint builds only this target.
add_custom_target(keel_xdp_program DEPENDS redirect_object.inc)
add_dependencies(keel_xdp keel_xdp_program)
target_sources(keel_xdp PRIVATE redirect_object.inc)
target_include_directories(keel_xdp PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
