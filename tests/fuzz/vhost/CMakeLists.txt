keel_add_fuzzer(vhost keel_vhost)
