keel_add_fuzzer(store keel_store keel_simulation_world)
target_sources(store_fuzzer PRIVATE ../../unit/store/image_editor.cc
                                    ../../unit/store/store_driver.cc)
