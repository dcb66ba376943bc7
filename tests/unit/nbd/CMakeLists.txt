keel_add_test(nbd keel_nbd keel_reactor PkgConfig::nbd)
