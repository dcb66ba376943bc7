keel_add_test(leases keel_leases)
