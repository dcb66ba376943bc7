keel_add_test(dev keel_dev)
