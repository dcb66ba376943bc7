keel_add_test(base keel_base)
