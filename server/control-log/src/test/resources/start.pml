/*
 * The start of the control log, for one denial. Nodes 0 to 2 are members, and 3 to 5 followers.
 * Any node may be silent for any time, so a pause and a cut need no step of their own.
 *
 * It checks that a denial whose command has succeeded is in the new generation, if any disk still
 * holds it. No disk is restored during the seconds of a start, or while its node's last message
 * is on its way.
 *
 * RESTORES     how many disks are restored or wiped; by default, any number
 * NO_HALT      a control: the members are asked without being halted
 *
 * The product starts once every node has answered. These are rules that it does not have; see
 * journal/log-start.md.
 *
 * TWO_MEMBERS  it also starts without one member, if every follower has answered
 * MOST_RAN_ON  it also starts without one member and one follower, if the other two followers have
 *              kept running since they caught up
 * WITNESSED    a command succeeds only once two followers have synced its change
 * PROMISE      a follower that has answered confirms nothing of the old generation
 */
#ifdef RESTORES
#define MAY_RESTORE (restores < RESTORES)
#define COUNT restores++
#else
#define MAY_RESTORE true
#define COUNT skip
#endif

#define MEMBER(n) (n < 3)
#define HAS(set, n) (((set) >> n) & 1)
#define ADD(set, n) set = set | (1 << n)
#define DROP(set, n) set = set & ~(1 << n)
#define MEMBERS(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define FOLLOWERS(set) (HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define OTHERS(set, n) (set & ~(1 << n))
#ifdef PROMISE
#define MAY_CONFIRM(n) !HAS(heard, n)
#else
#define MAY_CONFIRM(n) true
#endif

/* Sets of nodes. */
byte disk, memory;  /* hold the denial */
byte sure = 7;      /* a member with its witness, or a follower that has caught up in this run */
byte confirmed;     /* followers that have told the command so */
byte halted, heard;
byte ranOn;         /* followers that were sure when they answered */

byte restores;
bool committed, succeeded, found, started;

inline loseMemory(n) {
  DROP(sure, n);
  memory = OTHERS(memory, n) | (disk & (1 << n))
}

active [6] proctype node() {
end:
  do
  :: d_step { loseMemory(_pid) }
  :: d_step { MAY_RESTORE && halted == 0 -> COUNT; DROP(disk, _pid); loseMemory(_pid) }

  /* Raft: it is committed once two voting members have stored it. */
  :: d_step { MEMBER(_pid) && HAS(sure, _pid) -> ADD(disk, _pid); ADD(memory, _pid) }
  :: d_step { MEMBER(_pid) && MEMBERS(sure & disk) >= 2 -> committed = true }
  /* An unsure member joins two sure ones. A halted one cannot, since its halter is unsure too. */
  :: d_step { MEMBER(_pid) && !HAS(sure | halted, _pid) && MEMBERS(sure) == 2 ->
       if
       :: MEMBERS(sure & disk) > 0 -> ADD(disk, _pid); ADD(memory, _pid)
       :: else
       fi;
       ADD(sure, _pid) }

  /* A follower gets it, even from a leader that has been deposed, and saves it later. */
  :: d_step { !MEMBER(_pid) && committed && MEMBERS(disk) > 0 -> ADD(memory, _pid) }
  :: d_step { !MEMBER(_pid) && HAS(memory, _pid) -> ADD(disk, _pid) }
#ifdef MOST_RAN_ON
  :: d_step { !MEMBER(_pid) && MEMBERS(sure) >= 2 && (!committed || HAS(memory, _pid)) ->
       ADD(sure, _pid) }
#endif
#ifdef WITNESSED
  :: d_step { !MEMBER(_pid) && HAS(disk, _pid) && MAY_CONFIRM(_pid) -> ADD(confirmed, _pid) }
#endif

  /* The start halts members first, and then asks each node. */
  :: d_step { heard == 0 && MEMBER(_pid) ->
       ADD(halted, _pid);
#ifndef NO_HALT
       DROP(sure, _pid)
#endif
     }
  :: d_step { MEMBERS(halted) >= 2 && !started && !HAS(heard, _pid) &&
       (!MEMBER(_pid) || HAS(halted, _pid)) ->
       ADD(heard, _pid);
       found = found || HAS(memory, _pid);
#ifdef MOST_RAN_ON
       ranOn = ranOn | (sure & 56 & (1 << _pid))
#endif
     }
  od
}

active proctype operator() {
end:
  do
#ifdef WITNESSED
  :: d_step { FOLLOWERS(confirmed) >= 2 -> succeeded = true }
#else
  :: d_step { committed -> succeeded = true }
#endif
  :: d_step { heard == 63 -> started = true }
#ifdef TWO_MEMBERS
  :: d_step { MEMBERS(heard) >= 2 && FOLLOWERS(heard) == 3 -> started = true }
#endif
#ifdef MOST_RAN_ON
  :: d_step { MEMBERS(heard) >= 2 && FOLLOWERS(ranOn) >= 2 -> started = true }
#endif
  :: assert(!(started && succeeded && disk != 0 && !found))
  od
}
