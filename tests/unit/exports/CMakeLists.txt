keel_add_test(exports keel_exports)
