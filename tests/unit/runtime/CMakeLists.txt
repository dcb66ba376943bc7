keel_add_test(runtime keel_runtime)
