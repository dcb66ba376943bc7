keel_add_test(agent keel_agent)
