/*
 * One block changes hands from an old grant to a new one, while the old owner's
 * write is delayed anywhere between its sender and the medium, messages from the
 * store arrive late or from a deposed leader, and the block server restarts.
 *
 * -DREMOVED_DEFENCE=NAME removes one defence. -DREACHABILITY fails an assertion
 * on the intended end state, to show that the model can reach it.
 */

mtype:Defence = {
  NO_DEFENCE,
  GENERATION_CHECK,
  GRANT_CHECK,
  CONFIRMATION,
  ATOMIC_ADMISSION,
  INCARNATION_CHECK,
  LOG_ORDER,
  LINEARIZABLE_READ,
  DRAIN,
  FLUSH,
  CLOSED_START
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#define MAX_RESTART_COUNT 2

/* The log indexes. */
#define GRANTED 1
#define REMOVED 2   /* The old generation is fenced, or its grant revoked. */
#define CONFIRMED 3
#define REGRANTED 4

mtype = {NONE, OLD_DATA, NEW_DATA};

/* The store. */
byte log_index = GRANTED;
bool is_fence;
byte incarnation = 1;
bool is_confirmation_sent;
bool is_committed;

/* The block server. */
bool is_open = true;
byte seen_index = GRANTED;
bool is_old_write_admitted;
bool is_drained;
mtype cache = NONE;   /* A completed write that is not yet durable. */
mtype medium = NONE;

/* P3: no write of the old owner reaches the medium after the confirmation. */
inline write_back() {
  if
  :: cache != NONE ->
     assert(!(cache == OLD_DATA && log_index >= CONFIRMED));
     medium = cache;
     cache = NONE
  :: else
  fi
}

#define is_admissible (seen_index < REMOVED || \
  (is_fence -> is_removed(GENERATION_CHECK) : is_removed(GRANT_CHECK)))

active proctype store() {
  atomic {
    if :: is_fence = true :: is_fence = false fi;
    log_index = REMOVED
  }
end:
  is_confirmation_sent || is_removed(CONFIRMATION);
  log_index = CONFIRMED;
  log_index = REGRANTED
}

/* The old owner retries for ever, with its original generation and epoch. */
active proctype old_owner() {
  bool is_checked;
end:
  do
  :: atomic {
       is_open && is_admissible && !is_old_write_admitted ->
       if
       :: is_removed(ATOMIC_ADMISSION) -> is_checked = true
       :: else -> is_old_write_admitted = true
       fi
     }
  :: atomic { is_checked -> is_checked = false; is_old_write_admitted = true }
  od
}

active proctype disk() {
end:
  do
  :: atomic {
       is_old_write_admitted -> cache = OLD_DATA; is_old_write_admitted = false
     }
  :: atomic { cache != NONE -> write_back() }
  od
}

/* I3: the new owner commits only data that is durable. */
active proctype new_owner() {
  byte write_incarnation;
end:
  do
  :: atomic {
       is_open && seen_index == REGRANTED ->
       cache = NEW_DATA;
       write_incarnation = incarnation
     }
  :: atomic {
       is_open && write_incarnation != 0 &&
       (is_removed(INCARNATION_CHECK) || write_incarnation == incarnation) ->
       write_back();
       is_committed = true;
       break
     }
  od
}

/* A reply can carry any committed index, however old. */
active proctype follower() {
  byte index;
end:
  do
  :: atomic {
       select(index : GRANTED .. REGRANTED);
       if
       :: is_open && index <= log_index &&
          (is_removed(LOG_ORDER) || index >= seen_index) ->
          seen_index = index
       :: !is_open && index <= log_index &&
          (is_removed(LINEARIZABLE_READ) || index == log_index) ->
          seen_index = index; is_open = true
       :: else
       fi;
       index = 0
     }
  od
}

/* A confirmation that was sent can arrive after any later event. */
active proctype confirmer() {
end:
  do
  :: atomic {
       is_open && seen_index >= REMOVED &&
       (is_removed(DRAIN) || !is_old_write_admitted) ->
       is_drained = true
     }
  :: atomic {
       is_drained ->
       if :: is_removed(FLUSH) :: else -> write_back() fi;
       is_confirmation_sent = true
     }
  od
}

/*
 * The descriptor's lock outlives the calls of a killed process, so its write
 * completes or is lost before the next process starts.
 */
active proctype restarter() {
end:
  do
  :: atomic {
       incarnation <= MAX_RESTART_COUNT ->
       if :: is_old_write_admitted -> cache = OLD_DATA :: skip fi;
       if :: cache = NONE /* Power loss. */ :: skip fi;
       is_old_write_admitted = false;
       is_drained = false;
       incarnation++;
       /* Its own disk may have been rolled back. */
       seen_index = GRANTED;
       is_open = is_removed(CLOSED_START)
     }
  od
}

/* P1 and P4: committed data stays on the medium. */
active proctype monitor() {
end:
  if
  :: atomic { is_committed && medium != NEW_DATA -> assert(false) }
#ifdef REACHABILITY
  :: atomic { is_committed && incarnation > MAX_RESTART_COUNT -> assert(false) }
#endif
  fi
}
