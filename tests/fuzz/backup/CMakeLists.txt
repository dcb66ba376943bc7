# The rest of keel_backup would add the whole client to this build.
keel_add_fuzzer(backup keel_base OpenSSL::Crypto PkgConfig::expat)
target_sources(backup_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/backup/bucket/payloads.cc
                                     ${PROJECT_SOURCE_DIR}/src/backup/bucket/s3_xml.cc)
if(KEEL_FUZZ)
  target_compile_options(backup_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
