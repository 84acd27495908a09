#pragma once

#include <list>
#include <map>

#include "tests/simulation/log_checker.h"

namespace arenafs {

// A lock that a client has been granted and has not started to release.
struct HeldLock {
  Generation generation{};
  proto::FileLock lock;
};

// Everything that observes one run.
struct Checkers {
  explicit Checkers(ArrayChecker::LunFinder find_lun)
      : array(violations, std::move(find_lun)) {}

  ViolationLog violations;
  History history;
  ArrayChecker array;
  FileSystemModel model{violations, history, array};
  LogChecker log{violations, model, array};
  std::list<HeldLock> held_locks;
  // While this is false, a call may fail only with a file system error.
  bool are_faults_expected = false;
  // The array's disks fail some reads.
  bool are_read_errors_expected = false;
  // By inode and owner: the tick at which the owner's latest blocking request
  // for a record lock ended, or UINT64_MAX while it waits.
  std::map<InodeId, std::map<uint64_t, uint64_t>> lock_wait_end_ticks;
};

}  // namespace arenafs
