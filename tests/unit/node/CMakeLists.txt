keel_add_test(node keel_node)
