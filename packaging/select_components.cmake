# CPack runs this once for each generator.
if(CPACK_GENERATOR STREQUAL "DEB")
  set(extra_component system_configuration)
else()
  set(extra_component bundled_libraries)
  set(CPACK_PACKAGE_FILE_NAME arenafs-${CPACK_PACKAGE_VERSION})
endif()
list(GET CPACK_INSTALL_CMAKE_PROJECTS 0 build_directory)
list(APPEND CPACK_INSTALL_CMAKE_PROJECTS ${build_directory} arenafs ${extra_component} /)
