/*
 * A process appends numbered writes to a shared write log with two buffers. The
 * daemon copies a closed buffer in the background, and revokes the grant at any
 * time for another request. Either can pause anywhere.
 *
 * -DREMOVED_DEFENCE=NAME removes one defence. -DREACHABILITY fails an assertion
 * on the intended end state, to show that the model can reach it.
 */

mtype:Defence = {
  NO_DEFENCE,
  COMPARE_AND_SWAP,
  COPY_BEFORE_PUBLICATION,
  REVOCATION_BEFORE_WRITE,
  CLOSED_BUFFER_FIRST,
  COPY_BEFORE_REUSE,
  COPY_DISCARD
};
#define is_removed(defence) (REMOVED_DEFENCE == defence)

#define WRITE_COUNT 6
#define CAPACITY 2

/* The shared memory. */
byte data[2 * CAPACITY], length[2];
bool is_open[2];

/* The daemon. The file has the writes up to `last_write`. */
byte last_write, open_index, closed_index, closed_length;
bool has_grant, is_copying, has_closed_buffer;

/* The process. */
byte completed_write, buffer_index;
bool has_background_copy;

inline append_write(number) {
  assert(number == last_write + 1);
  last_write = number
}

inline append_buffer(index, count) {
  if :: count > 0 -> append_write(data[index * CAPACITY]) :: else fi;
  if :: count > 1 -> append_write(data[index * CAPACITY + 1]) :: else fi
}

inline revoke_grant() {
  if
  :: has_grant ->
    if
    :: has_closed_buffer && !is_removed(CLOSED_BUFFER_FIRST) ->
      append_buffer(closed_index, closed_length);
      has_closed_buffer = is_removed(COPY_DISCARD)
    :: else
    fi;
    append_buffer(open_index, length[open_index]);
    is_open[open_index] = false;
    length[open_index] = 0;
    has_grant = false
  :: else
  fi
}

inline grant_buffer() {
  atomic {
    (!is_copying || is_removed(COPY_BEFORE_REUSE));
    if
    :: has_grant ->
      closed_index = open_index;
      closed_length = length[open_index];
      is_open[open_index] = false;
      length[open_index] = 0;
      has_closed_buffer = true;
      is_copying = true;
      open_index = 1 - open_index
    :: else -> has_grant = true
    fi;
    is_open[open_index] = true;
    buffer_index = open_index
  }
}

active proctype write_file() {
  byte number, tail;
  bool is_published;
  for (number : 1 .. WRITE_COUNT) {
    is_published = false;
    if
    :: !is_open[buffer_index] || length[buffer_index] == CAPACITY ->
      /* The daemon can refuse. */
      if :: grant_buffer() :: skip fi
    :: else
    fi;
    atomic { tail = (is_open[buffer_index] -> length[buffer_index] : CAPACITY) }
    if
    :: tail < CAPACITY ->
      if
      :: !is_removed(COPY_BEFORE_PUBLICATION) -> data[buffer_index * CAPACITY + tail] = number
      :: else
      fi;
      atomic {
        is_published = is_open[buffer_index] || is_removed(COMPARE_AND_SWAP);
        if :: is_published -> length[buffer_index] = tail + 1 :: else fi
      }
      if
      :: is_removed(COPY_BEFORE_PUBLICATION) -> data[buffer_index * CAPACITY + tail] = number
      :: else
      fi
    :: else
    fi;
    if
    :: !is_published ->
      atomic {
        if :: !is_removed(REVOCATION_BEFORE_WRITE) -> revoke_grant() :: else fi;
        append_write(number)
      }
    :: else
    fi;
    completed_write = number
  }
}

active proctype copy_buffer() {
  byte first, second;
end:
  do
  :: is_copying ->
    first = data[closed_index * CAPACITY];
    second = data[closed_index * CAPACITY + 1];
    atomic {
      if
      :: has_closed_buffer ->
        append_write(first);
        append_write(second);
        has_background_copy = true
      :: else
      fi;
      has_closed_buffer = false;
      is_copying = false
    }
  od
}

/* A read, a stat, a close, a recall or the grant's timeout. */
active proctype serve_request() {
end:
  do
  :: atomic {
      revoke_grant();
      assert(last_write >= completed_write);
#ifdef REACHABILITY
      assert(!(last_write == WRITE_COUNT && has_background_copy))
#endif
    }
  od
}
