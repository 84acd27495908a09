# Writes the manual page OUTPUT, with the commands of the executable ARENAFS.
execute_process(COMMAND ${ARENAFS} manual-commands OUTPUT_VARIABLE COMMANDS
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
configure_file(${CMAKE_CURRENT_LIST_DIR}/arenafs.8.in ${OUTPUT} @ONLY)
file(TOUCH ${OUTPUT})
