# Embeds the files of assets/ in the header "cli/status_page/assets.h".
set(content_type.html text/html)
set(content_type.css text/css)
set(content_type.js text/javascript)
file(GLOB asset_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
foreach(asset_file IN LISTS asset_files)
  cmake_path(GET asset_file FILENAME name)
  cmake_path(GET asset_file EXTENSION extension)
  string(REPLACE index.html "" name ${name})
  file(READ ${asset_file} contents)
  string(APPEND page_assets
         "{\"/${name}\", \"${content_type${extension}}; charset=utf-8\", "
         "R\"asset(${contents})asset\"},\n")
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/assets.h.in
               ${PROJECT_BINARY_DIR}/generated/cli/status_page/assets.h @ONLY)
