keel_add_test(api keel_api)
