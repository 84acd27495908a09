// A process that gives up credentials must not keep the blocks of their domain.
#include <sys/types.h>

#include "preload/block_attachments.h"
#include "preload/interposition.h"

namespace arenafs::preload {
namespace {

int finish_credential_change(int result) {
  if (result == 0) detach_all_block_caches();
  return result;
}

}  // namespace

// Defines the wrapper of a function that returns zero on success.
#define WRAP_CREDENTIAL_CHANGE(name, parameters, arguments)              \
  extern "C" int wrap_##name parameters {                                \
    return finish_credential_change(GET_NEXT_FUNCTION(wrap_##name, name) \
                                        arguments);                      \
  }                                                                      \
  EXPORT_FUNCTION(wrap_##name, name)

WRAP_CREDENTIAL_CHANGE(setuid, (uid_t id), (id));
WRAP_CREDENTIAL_CHANGE(setgid, (gid_t id), (id));
WRAP_CREDENTIAL_CHANGE(setreuid, (uid_t real, uid_t effective),
                       (real, effective));
WRAP_CREDENTIAL_CHANGE(setregid, (gid_t real, gid_t effective),
                       (real, effective));
WRAP_CREDENTIAL_CHANGE(setresuid, (uid_t real, uid_t effective, uid_t saved),
                       (real, effective, saved));
WRAP_CREDENTIAL_CHANGE(setresgid, (gid_t real, gid_t effective, gid_t saved),
                       (real, effective, saved));
WRAP_CREDENTIAL_CHANGE(setgroups, (size_t count, const gid_t* ids),
                       (count, ids));
WRAP_CREDENTIAL_CHANGE(initgroups, (const char* user, gid_t id), (user, id));

}  // namespace arenafs::preload
