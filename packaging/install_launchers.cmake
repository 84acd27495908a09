# Moves the tarball's executables to libexec, and puts launcher.sh in their place.
set(prefix $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX})
set(loader ld-linux-x86-64.so.2)
file(CHMOD ${prefix}/lib/arenafs/${loader} PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE
     GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
file(MAKE_DIRECTORY ${prefix}/libexec)
foreach(name arenafs arenafs-bench)
  file(RENAME ${prefix}/bin/${name} ${prefix}/libexec/${name})
  file(COPY_FILE ${CMAKE_CURRENT_LIST_DIR}/launcher.sh ${prefix}/bin/${name})
  file(CREATE_LINK ${loader} ${prefix}/lib/arenafs/${name} SYMBOLIC)
endforeach()
