/*
 * Elections, commits and recovery of three replicas whose disks can roll back to
 * any earlier state, with the watermark on the array. No leader may lack an
 * entry that is acknowledged in a lower term, before or after its election.
 *
 * At most one replica at a time has lost data and not yet recovered, unless
 * -DMAJORITY_ROLLBACK is given. The flag `may_lag` starts set or clear. The entry of
 * one term can be a transitional configuration, whose change -DCHANGE selects:
 * FLAG (the default), WITNESSES, or ADDITION or REMOVAL of the third voter. Each set
 * of witnesses is one register, because its read and raise quorums intersect.
 * With -DINHERITED_CHANGE, a dead leader of term 0 has left that entry in some logs,
 * so that both elections can occur during the transition.
 *
 * Each term has one candidacy, which starts at any time, and its leader appends
 * one entry. A log is a bit mask of the terms of its entries, so the greater of
 * two masks is the more complete log. Each message is one atomic step at its
 * receiver, and its sender acts on the answer at any later time.
 *
 * -DREMOVED_DEFENCE=NAME removes one defence. -DREACHABILITY fails an assertion
 * when a leader that needed the watermark acknowledges an entry after another's.
 */

mtype:Defence = {
  NO_DEFENCE,
  RECOVERY_RULE,
  WATERMARK_CHECK,
  TERM_CLAIM,
  VOTE_CONFIRMATION,
  ADMISSION_QUORUM,
  WATERMARK_COMMIT,
  WITNESS_ROUND,
  FLAG_CHECK,
  FLAG_BEFORE_COMMIT,
  JOINT_RAISE,
  CLAIM_RELOAD,
  RAISE_RELOAD
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#define FLAG 0
#define WITNESSES 1
#define ADDITION 2
#define REMOVAL 3
#ifndef CHANGE
#define CHANGE (is_removed(JOINT_RAISE) -> WITNESSES : FLAG)
#endif
#define ALL_REPLICAS 7
#define FIRST_TWO_REPLICAS 3

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) & get_bit(index)) != 0)

/* The configuration in the log of the replica `self`. */
#define has_change has_bit(logs[self], change_term)
#define is_settled has_bit(settled_entries, change_term)
#define voter_mask \
  (CHANGE == (has_change -> REMOVAL : ADDITION) -> FIRST_TWO_REPLICAS : ALL_REPLICAS)
#define uses_new_witnesses (CHANGE == WITNESSES && has_change)
#define uses_old_witnesses \
  (!uses_new_witnesses || !is_settled && !is_removed(JOINT_RAISE))
#define uses_witnesses(set) (set == 0 -> uses_old_witnesses : uses_new_witnesses)

#define has_two_bits(mask) (((mask) & ((mask) - 1)) != 0)
#define is_majority(mask) has_two_bits((mask) & voter_mask)

byte terms[3];
byte logs[3];
byte recovering_replicas;
byte rolled_back_replicas;
byte restart_count;

/* Of the old and the new witnesses. */
byte watermark_position[2];
byte watermark_claimed_term[2];
bool watermark_flag[2];
bool initial_flag;
/* The term whose entry is the change. Only an inherited change is in term 0. */
byte change_term;

/* Indexed by term. A restart clears the replica's bit in both masks. */
byte live_voters[TERM_COUNT + 1];
byte admitted_followers[TERM_COUNT + 1];
/* Also indexed by term. Zero until the election is won. */
byte leader_logs[TERM_COUNT + 1];
byte acknowledged_entries;
/* Those whose acknowledgement also ends a transition. */
byte settled_entries;
/* Those that their own term has acknowledged. Each implies the earlier ones. */
byte acknowledged_terms;

/* Zero between atomic steps, so that they add no states. */
byte peer;
byte other_term;

inline choose_peer() {
  if :: peer = 0 :: peer = 1 :: peer = 2 fi
}

inline finish_recovery(replica) {
  recovering_replicas = recovering_replicas & ~get_bit(replica);
  rolled_back_replicas = rolled_back_replicas & ~get_bit(replica)
}

inline check_leader_completeness() {
  for (other_term : 1 .. TERM_COUNT) {
    assert(leader_logs[other_term] == 0 ||
           (acknowledged_terms & (get_bit(other_term) - 1) &
            ~leader_logs[other_term]) == 0)
  }
  other_term = 0
}

/* The candidate has neither restarted nor seen a higher term. */
#define is_active (has_bit(live_voters[term], self) && terms[self] == term)

/* Clearing takes effect with its entry, and setting with that entry's commit. */
#define has_log_flag \
  (has_bit(logs[self], change_term) -> \
       (initial_flag != (CHANGE == FLAG) && is_settled) : initial_flag)
#define can_omit_watermark(mask) \
  ((mask) == ALL_REPLICAS && (has_log_flag || is_removed(FLAG_BEFORE_COMMIT)))

/* A change of the witnesses delays no commit or claim while the old ones have the flag. */
#define can_commit_during_change(mask) \
  ((mask) == ALL_REPLICAS && CHANGE == WITNESSES && initial_flag)

#define is_trusted(replica) \
  (is_removed(RECOVERY_RULE) || !has_bit(recovering_replicas, replica))

#define is_read_valid(set) \
  (!uses_witnesses(set) || watermark_claimed_term[set] < term && \
   is_position_reached(set) && \
   (is_removed(FLAG_CHECK) || !watermark_flag[set] || trusted_voters != 0 || \
    voters == ALL_REPLICAS))

/* A reload is atomic with its write here. A later one could only refuse more. */
#define is_position_reached(set) \
  (!uses_witnesses(set) || is_removed(WATERMARK_CHECK) || \
   watermark_position[set] <= logs[self])
#define has_no_later_claim(set) \
  (!has_bit(raised_sets, set) || watermark_claimed_term[set] <= term)

inline claim_term(set) {
  if
  :: uses_witnesses(set) && watermark_claimed_term[set] < term ->
     watermark_claimed_term[set] = term
  :: else
  fi
}

inline raise_position(set) {
  if
  :: has_bit(raised_sets, set) && watermark_position[set] < leader_logs[term] ->
     watermark_position[set] = leader_logs[term];
     watermark_flag[set] =
         initial_flag || CHANGE == FLAG && has_bit(leader_logs[term], change_term)
  :: else
  fi
}

inline acknowledge_entries() {
  acknowledged_entries = acknowledged_entries | leader_logs[term];
  acknowledged_terms = acknowledged_terms | get_bit(term);
  check_leader_completeness()
}

/* The vote replaces that of an earlier incarnation. */
inline cast_vote(voter) {
  terms[voter] = term;
  voters = voters | get_bit(voter);
  live_voters[term] = live_voters[term] | get_bit(voter);
  if
  :: is_trusted(voter) -> trusted_voters = trusted_voters | get_bit(voter)
  :: else -> trusted_voters = trusted_voters & ~get_bit(voter)
  fi
}

proctype run_term(byte term) {
  byte self, voters, trusted_voters, holders, witnesses, raised_sets;
  bool used_watermark, is_raised;

end_start:
  atomic {
    if
    :: terms[0] < term -> self = 0
    :: terms[1] < term && term > 1 -> self = 1   /* Symmetry. */
    :: terms[2] < term && (term > 2 || CHANGE >= ADDITION) -> self = 2
    fi;
    cast_vote(self)
  }

  /* Collect and validate the votes. */
end_vote:
  do
  :: atomic {
       is_active -> choose_peer();
       if
       :: terms[peer] < term && logs[peer] <= logs[self] -> cast_vote(peer)
       :: else
       fi;
       peer = 0
     }
  :: atomic {
       is_active && is_majority(trusted_voters) -> voters = trusted_voters; break
     }
  :: atomic {
       is_active && is_majority(voters) && is_read_valid(0) && is_read_valid(1) ->
       used_watermark = true; break
     }
  :: atomic {
       is_active && can_omit_watermark(voters) && is_majority(trusted_voters) -> break
     }
  od;

  atomic {
    trusted_voters = 0;
    if
    :: !is_removed(TERM_CLAIM) -> claim_term(0); claim_term(1);
end_reload:
       !used_watermark || is_removed(CLAIM_RELOAD) ||
       is_position_reached(0) && is_position_reached(1)
    :: is_removed(TERM_CLAIM) || can_omit_watermark(voters) ||
       can_commit_during_change(voters)
    fi
  }

  /* The same incarnations repeat their votes. */
  holders = get_bit(self);
end_confirm:
  do
  :: atomic {
       is_active && holders != voters -> choose_peer();
       if
       :: has_bit(voters & live_voters[term], peer) && terms[peer] == term ->
          holders = holders | get_bit(peer)
       :: else
       fi;
       peer = 0
     }
  :: holders == voters || is_removed(VOTE_CONFIRMATION) -> break
  od;

end_win:
  atomic {
    /* A leader is a voter, and does not remove itself. */
    is_active && has_bit(voter_mask, self) &&
    !(CHANGE == REMOVAL && self == 2 && term == change_term) ->
    logs[self] = logs[self] | get_bit(term);
    leader_logs[term] = logs[self];
    raised_sets = uses_old_witnesses + 2 * uses_new_witnesses;
    check_leader_completeness();
    finish_recovery(self);
    admitted_followers[term] = voters & live_voters[term];
    holders = get_bit(self);
    voters = 0
  }

end_lead:
  do
  /* Replicate. Only a recovered or admitted follower counts. */
  :: atomic {
       is_active -> choose_peer();
       if
       :: terms[peer] <= term ->
          terms[peer] = term;
          logs[peer] = leader_logs[term];
          if
          :: has_bit(admitted_followers[term], peer) || is_trusted(peer) ->
             finish_recovery(peer);
             holders = holders | get_bit(peer);
             if :: is_raised -> witnesses = witnesses | get_bit(peer) :: else fi
          :: else
          fi
       :: else
       fi;
       peer = 0
     }
  /* Admit a restarted follower once a majority without it has answered. */
  :: atomic {
       is_active -> choose_peer();
       if
       :: peer != self && has_bit(recovering_replicas, peer) &&
          (is_removed(ADMISSION_QUORUM) ||
           is_majority(ALL_REPLICAS & ~get_bit(peer)) &&
           terms[3 - self - peer] == term && is_trusted(3 - self - peer)) ->
          admitted_followers[term] = admitted_followers[term] | get_bit(peer)
       :: else
       fi;
       peer = 0
     }
  :: atomic {
       is_majority(holders) && !is_raised ->
       is_raised = true;
       raise_position(0);
       raise_position(1);
       /* Outside a transition, a reload without a later claim replaces the round. */
       if
       :: (!has_change || is_settled) &&
          (is_removed(RAISE_RELOAD) || has_no_later_claim(0) && has_no_later_claim(1)) ->
          witnesses = ALL_REPLICAS
       :: else
       fi
     }
  /* The raise of the settled entry, which can land at any later time. */
  :: atomic {
       CHANGE == FLAG && initial_flag && watermark_flag[0] && is_raised &&
       has_bit(settled_entries & leader_logs[term], change_term) &&
       watermark_position[0] == leader_logs[term] -> watermark_flag[0] = false
     }
  :: atomic {
       is_active && (can_omit_watermark(holders) || is_majority(witnesses) ||
                     is_removed(WATERMARK_COMMIT) && is_majority(holders) ||
                     is_removed(WITNESS_ROUND) && is_raised) ->
       settled_entries = settled_entries | leader_logs[term];
       acknowledge_entries();
#ifdef REACHABILITY
       assert(!(used_watermark && acknowledged_entries != get_bit(term)));
#endif
       skip
     }
  :: atomic {
       is_active && can_commit_during_change(holders) -> acknowledge_entries()
     }
  od
}

#ifdef MAJORITY_ROLLBACK
#define can_roll_back(replica) true
#else
#define can_roll_back(replica) ((rolled_back_replicas & ~get_bit(replica)) == 0)
#endif

inline roll_back(replica) {
  rolled_back_replicas = rolled_back_replicas | get_bit(replica);
  do
  :: terms[replica] > 0 ->
     logs[replica] = logs[replica] & ~get_bit(terms[replica]);
     terms[replica]--
  :: break
  od;
  /* The term can outlive the entry. */
  if :: logs[replica] = logs[replica] & ~get_bit(terms[replica]) :: skip fi
}

proctype restart_replicas() {
end:
  do
  :: atomic {
       restart_count < MAX_RESTART_COUNT -> choose_peer();
       restart_count++;
       recovering_replicas = recovering_replicas | get_bit(peer);
       for (other_term : 1 .. TERM_COUNT) {
         live_voters[other_term] = live_voters[other_term] & ~get_bit(peer);
         admitted_followers[other_term] =
             admitted_followers[other_term] & ~get_bit(peer)
       }
       other_term = 0;
       if
       :: can_roll_back(peer) -> roll_back(peer)
       :: skip
       fi;
       peer = 0
     }
  od
}

init {
  byte term;
  atomic {
    /* The voters change only while the flag is clear. */
    if :: CHANGE < ADDITION -> initial_flag = true :: skip fi;
    watermark_flag[0] = initial_flag;
#ifdef INHERITED_CHANGE
    for (peer : 0 .. 2) { if :: logs[peer] = get_bit(0) :: skip fi }
    peer = 0;
    if
    :: initial_flag && logs[0] && logs[1] && logs[2] -> acknowledged_terms = get_bit(0)
    :: else
    fi;
#else
    if :: skip :: change_term = 1 :: change_term = 2 fi;
#endif
    for (term : 1 .. TERM_COUNT) { run run_term(term) }
    run restart_replicas()
  }
}
