keel_add_test(config keel_config)
