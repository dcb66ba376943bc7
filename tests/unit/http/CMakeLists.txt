keel_add_test(http keel_http keel_setup)
