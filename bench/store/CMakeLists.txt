add_library(keel_aged_store STATIC aged_store.cc)
target_link_libraries(keel_aged_store PUBLIC keel_store)
add_executable(keel_store_bench metadata_device.cc store_bench.cc store_runner.cc)
target_link_libraries(keel_store_bench PRIVATE keel_aged_store keel_media CLI11::CLI11)

# The program `keel`, with the replacements of aged_cluster.cc.
add_executable(keel_aged aged_cluster.cc aged_device.cc ${PROJECT_SOURCE_DIR}/src/tools/cli/main/main.cc)
target_link_libraries(keel_aged PRIVATE keel_aged_store keel_cli)
set(open_ram_device _ZN4keel5media15open_ram_deviceERNS_7reactor7ReactorERKNS0_13DeviceOptionsE)
target_compile_definitions(keel_aged PRIVATE KEEL_OPEN_RAM_DEVICE="${open_ram_device}")
foreach(symbol ${open_ram_device} gcry_cipher_setiv gcry_cipher_encrypt gcry_cipher_decrypt)
  target_link_options(keel_aged PRIVATE LINKER:--wrap=${symbol})
endforeach()
