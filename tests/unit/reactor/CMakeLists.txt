keel_add_test(reactor keel_reactor)
