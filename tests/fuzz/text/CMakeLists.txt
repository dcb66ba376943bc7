keel_add_fuzzer(text keel_config)
