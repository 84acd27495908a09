/*
 * Elections, commits and recovery of three replicas whose disks can roll back to
 * any earlier state, with the watermark on the array. No leader may lack an
 * entry that is acknowledged in a lower term, before or after its election.
 *
 * The assumption is that at most one replica at a time has lost data and not yet
 * recovered. -DMAJORITY_ROLLBACK drops it, and has a counterexample: while no
 * witness answers, all replicas together elect and commit without the watermark.
 * -DWITNESSES_ANSWER excludes those steps, and is safe with any rollback.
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
  WITNESS_ROUND
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#define TERM_COUNT 2
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif
#define ALL_REPLICAS 7

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) & get_bit(index)) != 0)
#define is_majority(mask) (((mask) & ((mask) - 1)) != 0)

byte terms[3];
byte logs[3];
byte recovering_replicas;
byte rolled_back_replicas;
byte restart_count;

byte watermark_position;
byte watermark_claimed_term;

/* Indexed by term. A restart clears the replica's bit in both masks. */
byte live_voters[TERM_COUNT + 1];
byte admitted_followers[TERM_COUNT + 1];
/* Also indexed by term. Zero until the election is won. */
byte leader_logs[TERM_COUNT + 1];
byte acknowledged_entries;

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
           (acknowledged_entries & (get_bit(other_term) - 1) &
            ~leader_logs[other_term]) == 0)
  }
  other_term = 0
}

/* The candidate has neither restarted nor seen a higher term. */
#define is_active (has_bit(live_voters[term], self) && terms[self] == term)

#ifdef WITNESSES_ANSWER
#define can_omit_watermark(mask) false
#else
#define can_omit_watermark(mask) ((mask) == ALL_REPLICAS)
#endif

#define is_trusted(replica) \
  (is_removed(RECOVERY_RULE) || !has_bit(recovering_replicas, replica))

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
  byte self, voters, trusted_voters, holders, witnesses;
  bool used_watermark, is_raised;

end_start:
  atomic {
    if
    :: terms[0] < term -> self = 0
    :: terms[1] < term && term > 1 -> self = 1   /* Symmetry. */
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
       is_active && is_majority(voters) && watermark_claimed_term < term &&
       (is_removed(WATERMARK_CHECK) || watermark_position <= logs[self]) ->
       used_watermark = true; break
     }
  :: atomic { is_active && can_omit_watermark(voters) -> break }
  od;

  atomic {
    trusted_voters = 0;
    if
    :: !is_removed(TERM_CLAIM) && watermark_claimed_term < term ->
       watermark_claimed_term = term
    :: is_removed(TERM_CLAIM) || watermark_claimed_term >= term ||
       can_omit_watermark(voters)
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
    is_active ->
    logs[self] = logs[self] | get_bit(term);
    leader_logs[term] = logs[self];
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
           terms[3 - self - peer] == term && is_trusted(3 - self - peer)) ->
          admitted_followers[term] = admitted_followers[term] | get_bit(peer)
       :: else
       fi;
       peer = 0
     }
  :: atomic {
       is_majority(holders) && !is_raised ->
       is_raised = true;
       if
       :: watermark_position < leader_logs[term] ->
          watermark_position = leader_logs[term]
       :: else
       fi
     }
  :: atomic {
       is_active && (can_omit_watermark(holders) || is_majority(witnesses) ||
                     is_removed(WATERMARK_COMMIT) && is_majority(holders) ||
                     is_removed(WITNESS_ROUND) && is_raised) ->
       acknowledged_entries = acknowledged_entries | leader_logs[term];
       check_leader_completeness();
#ifdef REACHABILITY
       assert(!(used_watermark && acknowledged_entries != get_bit(term)));
#endif
       skip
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
    for (term : 1 .. TERM_COUNT) { run run_term(term) }
    run restart_replicas()
  }
}
