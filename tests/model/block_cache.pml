/*
 * A process reads one block of a file from a block cache, while another mount
 * changes the file, the daemon reuses the slot, and either can pause anywhere.
 * The content of a version is its number.
 *
 * -DREMOVED_DEFENCE=NAME removes one defence. -DREACHABILITY fails an assertion
 * on the intended end state, to show that the model can reach it.
 */

mtype:Defence = {
  NO_DEFENCE,
  RECALL_BEFORE_RENEWAL,
  EXPIRY_BEFORE_ENTRY,
  EXPIRY_CHECK,
  VERSION_CHECK_AFTER_LOAD,
  CLEAR_BEFORE_COPY,
  SEQUENCE_CHECK
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#define MAX_TIME 2
#define MAX_VERSION 2
#define MAX_STEP_COUNT 4
#define OTHER_FILE 9

byte time;

/* The leader. Replies have revealed `revealed_version`. */
byte applied_version = 1, revealed_version = 1, granted_expiry = 1;
bool is_holder, is_recalled;

/* The cache. An entry of zero is absent. */
byte lease_expiry = 1, file_version, block_sequence, block_version, block_data;

active proctype advance_clock() {
  do
  :: d_step { time < MAX_TIME -> time++ }
  :: break
  od
}

active proctype change_file() {
  do
  :: d_step { applied_version < MAX_VERSION -> applied_version++; is_recalled = is_holder };
end: d_step { !is_recalled || time >= granted_expiry -> revealed_version = applied_version }
  :: break
  od
}

inline process_recall() {
  file_version = 0;
  d_step { is_recalled = false; is_holder = false }
}

inline store_block(version, data) {
  if
  :: !is_removed(CLEAR_BEFORE_COPY) -> block_sequence = 0
  :: else
  fi;
  block_data = data;
  block_sequence = 0;
  block_version = version;
  block_sequence = step_count
}

active proctype run_daemon() {
  byte step_count, version, data, expiry;
  bool has_notice;
  do
  :: step_count < MAX_STEP_COUNT ->
     step_count++;
     if
     :: d_step { !is_recalled -> version = applied_version; is_holder = true };
        file_version = version;
        data = applied_version;
        if
        :: applied_version == version || is_removed(VERSION_CHECK_AFTER_LOAD) ->
           store_block(version, data)
        :: else
        fi
     :: is_recalled -> process_recall()
     :: store_block(OTHER_FILE, OTHER_FILE)
     :: d_step { expiry = time + 1; granted_expiry = expiry; has_notice = is_recalled };
        if
        :: has_notice && !is_removed(RECALL_BEFORE_RENEWAL) -> process_recall()
        :: else
        fi;
        lease_expiry = expiry
     fi
  :: break
  od
}

active proctype read_block() {
  byte min_version, expiry, version, sequence, data;
  min_version = revealed_version;
  expiry = lease_expiry;
  version = file_version;
  if
  :: is_removed(EXPIRY_BEFORE_ENTRY) -> expiry = lease_expiry
  :: else
  fi;
  if
  :: version != 0 && (time < expiry || is_removed(EXPIRY_CHECK)) ->
     sequence = block_sequence;
     if
     :: sequence != 0 && block_version == version ->
        data = block_data;
        if
        :: block_sequence == sequence || is_removed(SEQUENCE_CHECK) ->
           assert(data == version && version >= min_version);
#ifdef REACHABILITY
           assert(version != MAX_VERSION || time != MAX_TIME)
#endif
        :: else
        fi
     :: else
     fi
  :: else
  fi
}
