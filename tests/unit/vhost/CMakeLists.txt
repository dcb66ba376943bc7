keel_add_test(vhost keel_vhost)
