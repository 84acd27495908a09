# The install rules, the Debian package and the tarball.

set(manual_page ${CMAKE_CURRENT_BINARY_DIR}/arenafs.8)
add_custom_command(
  OUTPUT ${manual_page}
  COMMAND ${CMAKE_COMMAND} -D ARENAFS=$<TARGET_FILE:arenafs> -D OUTPUT=${manual_page}
          -D PROJECT_VERSION=${PROJECT_VERSION}
          -P ${CMAKE_CURRENT_SOURCE_DIR}/generate_manual.cmake
  DEPENDS arenafs arenafs.8.in generate_manual.cmake)
add_custom_target(manual ALL DEPENDS ${manual_page})

# Unlike DT_RUNPATH, DT_RPATH also finds the dependencies of bundled libraries. The
# build uses the same one, because CMake would pad a separate one with empty
# entries, which search the working directory.
foreach(target arenafs arenafs-bench)
  set_target_properties(
    ${target} PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/arenafs;$ORIGIN/../libfuse/lib"
                         BUILD_WITH_INSTALL_RPATH ON)
  target_link_options(${target} PRIVATE LINKER:--disable-new-dtags)
endforeach()
install(TARGETS arenafs arenafs-bench RUNTIME_DEPENDENCY_SET libraries DESTINATION bin)
install(TARGETS arenafs_preload DESTINATION lib/arenafs)
# A libfuse from the build directory is installed with the executables.
install(RUNTIME_DEPENDENCY_SET libraries DESTINATION lib/arenafs
        POST_INCLUDE_REGEXES /libfuse/lib/ POST_EXCLUDE_REGEXES .*)
# The tarball also holds every other library, and the loader.
install(RUNTIME_DEPENDENCY_SET libraries DESTINATION lib/arenafs
        COMPONENT bundled_libraries EXCLUDE_FROM_ALL)
install(SCRIPT install_launchers.cmake COMPONENT bundled_libraries EXCLUDE_FROM_ALL)

install(PROGRAMS mount.arenafs.sh DESTINATION sbin RENAME mount.arenafs)
install(FILES ${manual_page} DESTINATION share/man/man8)
install(FILES ${manual_page} DESTINATION share/man/man8 RENAME mount.arenafs.8)
install(FILES completion.sh DESTINATION share/bash-completion/completions RENAME arenafs)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/arenafs)
install(DIRECTORY ../docs DESTINATION share/doc/arenafs)
install(DIRECTORY alerts/ DESTINATION share/arenafs OPTIONAL FILES_MATCHING PATTERN *.rules.yml)
install(FILES logrotate.conf exports/smb.conf exports/arenafs.exports DESTINATION share/arenafs)
install(FILES logrotate.conf DESTINATION ../etc/logrotate.d RENAME arenafs
        COMPONENT system_configuration EXCLUDE_FROM_ALL)
foreach(role metadata-server block-server scrubber)
  configure_file(systemd/role.service.in systemd/arenafs-${role}@.service @ONLY)
endforeach()
install(DIRECTORY systemd/ ${CMAKE_CURRENT_BINARY_DIR}/systemd/
        DESTINATION lib/systemd/system PATTERN *.in EXCLUDE)

configure_file(postinst.sh postinst COPYONLY)
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/conffiles "/etc/logrotate.d/arenafs\n")
set(CPACK_GENERATOR DEB TGZ)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/select_components.cmake)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "clustered shared-disk file system for render farms")
set(CPACK_PACKAGE_DESCRIPTION
    "Many nodes mount one disk array, with fencing at the array and checksums on\nall data.")
set(CPACK_PACKAGE_CONTACT "arenafs maintainers")
set(CPACK_STRIP_FILES bin/arenafs bin/arenafs-bench)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_DEPENDS fuse3)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_BINARY_DIR}/postinst
                                       ${CMAKE_CURRENT_BINARY_DIR}/conffiles)
include(CPack)
