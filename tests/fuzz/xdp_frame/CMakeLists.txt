keel_add_fuzzer(xdp_frame keel_xdp)
