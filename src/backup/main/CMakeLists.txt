add_executable(keel-backup main.cc)
target_link_libraries(keel-backup PRIVATE keel_backup CLI11::CLI11 PkgConfig::systemd)
