keel_add_test(qos keel_qos)
