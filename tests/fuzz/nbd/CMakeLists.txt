keel_add_fuzzer(nbd keel_nbd)
