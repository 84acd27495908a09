/*
 * A process reads one record of a shared table, while another mount changes its
 * value, the daemon reuses its space, and either can pause anywhere.
 *
 * -DREMOVED_DEFENCE=NAME removes one defence. -DREACHABILITY fails an assertion
 * on the intended end state, to show that the model can reach it.
 */

mtype:Defence = {
  NO_DEFENCE,
  REMOVAL_BEFORE_ACKNOWLEDGEMENT,
  RECALL_BEFORE_RENEWAL,
  VERSION_CHECK,
  EXPIRY_CHECK
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#define MAX_TIME 2
#define MAX_VALUE 3
#define MAX_STEP_COUNT 5
#define OTHER_RECORD 0

byte time;

/* The leader. Replies have revealed `revealed_value`. */
byte applied_value = 1, revealed_value = 1, granted_expiry = 1;
bool is_holder, is_recalled;

/* The table. */
byte version, lease_expiry = 1, heap;
bool is_indexed;

active proctype advance_clock() {
  do
  :: d_step { time < MAX_TIME -> time++ }
  :: break
  od
}

active proctype change_value() {
  do
  :: d_step { applied_value < MAX_VALUE -> applied_value++; is_recalled = is_holder };
end: d_step { !is_recalled || time >= granted_expiry -> revealed_value = applied_value }
  :: break
  od
}

inline remove_record() {
  is_indexed = false;
  version++
}

inline process_recall() {
  if
  :: is_removed(REMOVAL_BEFORE_ACKNOWLEDGEMENT) ->
     d_step { is_recalled = false; is_holder = false };
     remove_record()
  :: else ->
     remove_record();
     d_step { is_recalled = false; is_holder = false }
  fi
}

active proctype run_daemon() {
  byte step_count, value, expiry;
  bool has_notice;
  do
  :: step_count < MAX_STEP_COUNT ->
     step_count++;
     if
     :: d_step { !is_indexed && !is_recalled -> value = applied_value; is_holder = true };
        heap = value;
        is_indexed = true
     :: is_recalled -> process_recall()
     :: remove_record();
        heap = OTHER_RECORD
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

active proctype read_record() {
  byte min_value, start_version, expiry, value, end_time;
  min_value = revealed_value;
  start_version = version;
  expiry = lease_expiry;
  if
  :: is_indexed ->
     value = heap;
     end_time = time;
     if
     :: (version == start_version || is_removed(VERSION_CHECK)) &&
        (end_time < expiry || is_removed(EXPIRY_CHECK)) ->
        assert(value >= min_value);
#ifdef REACHABILITY
        assert(value != MAX_VALUE || end_time != MAX_TIME)
#endif
     :: else
     fi
  :: else
  fi
}
