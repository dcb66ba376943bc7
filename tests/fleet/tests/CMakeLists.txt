keel_add_test(fleet keel_fleet_model)
