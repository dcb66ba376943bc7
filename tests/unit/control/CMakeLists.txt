keel_add_test(control keel_control)
