# fio installs no headers, so its engine needs a source tree. scripts/build-fio-engine gets one.
set(KEEL_FIO_SOURCE "" CACHE PATH "The configured source tree of the installed fio")
if(KEEL_FIO_SOURCE)
  add_library(fio_keel MODULE engine.c)
  target_compile_definitions(fio_keel PRIVATE _GNU_SOURCE)
  target_compile_options(fio_keel PRIVATE -include ${KEEL_FIO_SOURCE}/config-host.h)
  target_include_directories(fio_keel SYSTEM PRIVATE ${KEEL_FIO_SOURCE})
  target_link_libraries(fio_keel PRIVATE keel_shared)
  # fio unloads an engine while its other threads may still use the library's destructors.
  target_link_options(fio_keel PRIVATE LINKER:-z,nodelete)
endif()
