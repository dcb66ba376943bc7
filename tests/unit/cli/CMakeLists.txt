keel_add_test(cli keel_cli)
