include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)

# The program, and the files that it generates from its own definitions.
install(TARGETS keel)
add_custom_command(
  OUTPUT ${generated_directory}/man1/keel.1 ${generated_directory}/keel.bash
         ${generated_directory}/openapi.json
  COMMAND ${CMAKE_COMMAND} -E rm -rf man1
  COMMAND keel generate man-pages man1
  COMMAND keel generate completion > keel.bash
  COMMAND keel generate openapi > openapi.json
  WORKING_DIRECTORY ${generated_directory}
  DEPENDS keel)
add_custom_target(installed_files ALL DEPENDS keel_shared ${generated_directory}/openapi.json)
install(DIRECTORY ${generated_directory}/man1 TYPE MAN)
install(FILES ${generated_directory}/keel.bash RENAME keel
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES ${generated_directory}/openapi.json DESTINATION ${CMAKE_INSTALL_DATADIR}/keel)
install(DIRECTORY bench/scenarios monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/keel)

# The CSI driver.
add_dependencies(installed_files keel-csi)
install(TARGETS keel-csi)
install(FILES packaging/keel-csi.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(DIRECTORY packaging/kubernetes/ DESTINATION ${CMAKE_INSTALL_DATADIR}/keel-csi)

# The backup daemon.
add_dependencies(installed_files keel-backup)
install(TARGETS keel-backup)
install(FILES packaging/keel-backup.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)

# The Cinder driver, and its command on the compute hosts.
install(DIRECTORY src/front_ends/cinder/keel_cinder DESTINATION lib/python3/dist-packages
        PATTERN __pycache__ EXCLUDE)
install(PROGRAMS src/front_ends/cinder/cinder-host DESTINATION ${CMAKE_INSTALL_DATADIR}/keel)

# The manual.
install(FILES README.md TYPE DOC)
install(DIRECTORY docs examples TYPE DOC)

# The services and their user.
foreach(daemon agent backup controller etcd node)
  set(unit ${generated_directory}/keel-${daemon}.service)
  set(parts packaging/systemd/keel-${daemon}.service packaging/systemd/common.conf)
  add_custom_command(OUTPUT ${unit} COMMAND ${CMAKE_COMMAND} -E cat ${parts} > ${unit}
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} DEPENDS ${parts})
  target_sources(installed_files PRIVATE ${unit})
  install(FILES ${unit} DESTINATION lib/systemd/system)
endforeach()
install(FILES packaging/systemd/keel.target packaging/systemd/keel-map@.service
        DESTINATION lib/systemd/system)
install(FILES packaging/systemd/xdp.conf DESTINATION ${CMAKE_INSTALL_DATADIR}/keel)
install(FILES packaging/sysusers.conf RENAME keel.conf DESTINATION lib/sysusers.d)
install(FILES packaging/sysctl.conf RENAME 10-keel.conf DESTINATION lib/sysctl.d)

# The library. Its CMake package and pkg-config file have relative paths, so they work in any prefix.
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/keel)
install(TARGETS keel_shared EXPORT keel-config INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/keel TYPE INCLUDE)
install(EXPORT keel-config NAMESPACE keel:: DESTINATION ${package_directory} FILE keelConfig.cmake)
write_basic_package_version_file(${generated_directory}/keelConfigVersion.cmake
                                 COMPATIBILITY SameMajorVersion)
install(FILES ${generated_directory}/keelConfigVersion.cmake DESTINATION ${package_directory})
file(RELATIVE_PATH include_path_from_libdir ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/keel.pc.in ${generated_directory}/keel.pc @ONLY)
install(FILES ${generated_directory}/keel.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
