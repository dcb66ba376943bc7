keel_add_library(library keel_leases)
