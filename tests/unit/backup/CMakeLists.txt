keel_add_test(backup keel_backup)
