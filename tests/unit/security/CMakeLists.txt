keel_add_test(security keel_security)
