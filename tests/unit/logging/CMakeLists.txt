keel_add_test(logging keel_logging)
