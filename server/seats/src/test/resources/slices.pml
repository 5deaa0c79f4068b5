/*
 * The slices of one link: two machines, two keepers, time in whole ticks.
 *
 * seats.pml shows that no two keepers hold the link's seat at once, so here the seat is one timer.
 * A keeper without the seat pools the floors. Neither keeper knows of the other's leases, so they
 * also stand for one keeper before and after a restart. Any message may be lost, delayed without
 * limit or repeated, leases may overtake each other, and any node may pause, since nothing forces
 * it to take a step. Machine 0 may restart with no memory. A keeper reads only a machine's latest
 * report, however old. Clocks are exact, since leases have the same margin for drift as seats.
 *
 * The search covers every run with up to LEASES leases.
 *
 * Each of these names breaks one rule, and the search must then find the link overbooked:
 * RAISES_FIRST, TAKES_OLD_LEASES, TAKES_SAME_ECHO, TIMED_FROM_ARRIVAL, OUTLASTS_SEAT,
 * IGNORES_FLOORS, OUTLASTS_LENDING, LENDS_TO_BOTH, NO_WAIT.
 */
#define MACHINES 2
#define KEEPERS 2
#define LINK 3
#define FLOOR 1
#ifndef LEASE
#define LEASE 2
#endif
#define LENDING (LEASE + 1)
#ifndef LEASES
#define LEASES 3
#endif

/* It stays in the network once issued. All times are ticks left. */
typedef Lease {
  byte keeper;
  byte machine;
  bool life;     /* of the machine: whether it had restarted */
  byte echo;     /* the number of the report that it answers */
  byte rate;
  byte trusted;  /* by the machine, which counts from that report */
  byte counted;  /* by the keeper, which counts from the issue */
  byte listed;   /* in the keeper's ledger */
}
Lease leases[LEASES];
byte issued;

typedef Machine {
  bool life;
  byte waits;
  byte floor;
  byte keeper;
  byte echo;
  byte rate;
  byte trusted;
  byte lends;
  byte lentFromIssue; /* the same, counted from when its lease was issued */
  /* Its latest report. */
  byte reports;
  bool answered;
  byte reportAge;
  bool reportLife;
  byte reportEcho;
  byte reportLender; /* the keeper to which it lends, plus one */
  byte reportLentFromIssue;
}
Machine machines[MACHINES];

byte seatHolder;
byte seatLeft;
byte lent[KEEPERS * MACHINES];

/* 0 between steps, so that they add no states. */
byte i;
byte most;
byte length;

#define L leases[i]
#define M(m) machines[m]
#define LENT(k, m) lent[(k) * MACHINES + (m)]
#define SEATED(k) (seatLeft > 0 && seatHolder == (k))
#define USES(m) (M(m).trusted > 0 || M(m).lends > 0 -> M(m).rate : M(m).floor)
#define SAFE assert(USES(0) + USES(1) <= LINK)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

inline countDown(timer) {
  timer = (timer > 0 -> timer - 1 : 0)
}

active proctype clock() {
  do
  :: d_step {
       countDown(seatLeft);
       seatHolder = (seatLeft > 0 -> seatHolder : 0);
       for (i : 0 .. LEASES - 1) {
         countDown(L.trusted); countDown(L.counted); countDown(L.listed)
       }
       for (i : 0 .. KEEPERS * MACHINES - 1) { countDown(lent[i]) }
       for (i : 0 .. MACHINES - 1) {
         countDown(M(i).waits); countDown(M(i).trusted); countDown(M(i).lends);
         countDown(M(i).lentFromIssue); countDown(M(i).reportLentFromIssue);
         M(i).reportAge = MIN(LEASE, M(i).reportAge + 1)
       }
       i = 0;
       SAFE
     }
  od
}

#define SELF (_pid - 1)
#define ME machines[SELF]

#ifdef TAKES_OLD_LEASES
#define NEWER(n) true
#elif defined(TAKES_SAME_ECHO)
#define NEWER(n) (leases[n].echo >= ME.echo)
#else
#define NEWER(n) (leases[n].echo > ME.echo)
#endif

#ifdef LENDS_TO_BOTH
#define FREE_FOR(n) true
#else
#define FREE_FOR(n) (ME.lends == 0 || ME.keeper == leases[n].keeper)
#endif

#ifdef TIMED_FROM_ARRIVAL
#define WORTH(n) LEASE
#else
#define WORTH(n) leases[n].trusted
#endif

#define TAKE(n) d_step { \
  n < issued && leases[n % LEASES].machine == SELF && leases[n % LEASES].life == ME.life && \
  NEWER(n % LEASES) && FREE_FOR(n % LEASES) -> \
  i = n; ME.keeper = L.keeper; ME.echo = L.echo; ME.rate = L.rate; ME.trusted = WORTH(i); \
  ME.floor = FLOOR; ME.lends = (L.rate < FLOOR -> LENDING : 0); \
  ME.lentFromIssue = (L.rate < FLOOR -> L.listed : 0); i = 0; SAFE }

active [MACHINES] proctype edge() {
  do
  :: d_step {
       ME.waits == 0 && issued < LEASES ->
       /* Only reports that get an answer need numbers of their own. */
       ME.reports = ME.reports + (ME.reports == 0 || ME.answered);
       ME.answered = false;
       ME.reportAge = 0;
       ME.reportLife = ME.life;
       ME.reportEcho = ME.echo;
       ME.reportLentFromIssue = ME.lentFromIssue;
       ME.reportLender = (ME.lends > 0 -> ME.keeper + 1 : 0)
     }
  :: TAKE(0) :: TAKE(1) :: TAKE(2) :: TAKE(3)
  :: d_step {
       SELF == 0 && !ME.life ->
       ME.life = true;
       ME.floor = 0; ME.keeper = 0; ME.echo = 0; ME.rate = 0; ME.trusted = 0; ME.lends = 0;
#ifndef NO_WAIT
       ME.waits = LENDING
#endif
     }
  od
}

#define K (_pid - 1 - MACHINES)
#define IN_ACCOUNT(m) (L.listed > 0 && L.keeper == K && L.machine == (m))

inline note(m) {
#ifdef OUTLASTS_LENDING
  LENT(K, m) = (M(m).reportLender == K + 1 -> LENDING : 0);
#else
  LENT(K, m) = (M(m).reportLender == K + 1 -> M(m).reportLentFromIssue : 0);
#endif
  for (i : 0 .. LEASES - 1) {
    if
    :: IN_ACCOUNT(m) && L.life == M(m).reportLife && L.echo < M(m).reportEcho ->
       L.listed = 0; L.counted = 0
    :: else
    fi
  }
  i = 0
}

inline forgetWhatOnlyKeepersRead() {
  seatHolder = 0; seatLeft = 0;
  for (i : 0 .. LEASES - 1) { L.counted = 0; L.listed = 0 }
  for (i : 0 .. KEEPERS * MACHINES - 1) { lent[i] = 0 }
  for (i : 0 .. MACHINES - 1) {
    M(i).lentFromIssue = 0; M(i).reports = 0; M(i).answered = false; M(i).reportAge = LEASE;
    M(i).reportLife = false; M(i).reportEcho = 0; M(i).reportLender = 0;
    M(i).reportLentFromIssue = 0
  }
}

/* Gives machine m the rate that is wanted for it, or what the other machine leaves. */
inline issue(m, wanted) {
#ifdef OUTLASTS_SEAT
  length = LEASE;
#else
  length = (SEATED(K) -> seatLeft : LEASE);
#endif
#ifndef IGNORES_FLOORS
  most = (LENT(K, 1 - m) >= length -> 0 : FLOOR);
#endif
  for (i : 0 .. LEASES - 1) {
    if
    :: IN_ACCOUNT(1 - m) -> most = MAX(most, (L.counted > 0 -> L.rate : MIN(L.rate, FLOOR)))
#ifdef RAISES_FIRST
    :: IN_ACCOUNT(m) -> L.listed = 0
#endif
    :: else
    fi
  }
  most = MAX(0, (SEATED(K) -> LINK : MACHINES * FLOOR) - most);
  i = issued;
  L.keeper = K; L.machine = m; L.life = M(m).reportLife; L.echo = M(m).reports;
  L.rate = MIN(wanted, most);
  L.trusted = MAX(0, length - M(m).reportAge); L.counted = length; L.listed = LENDING;
  issued++;
  M(m).answered = true;
  if
  :: issued == LEASES -> forgetWhatOnlyKeepersRead()
  :: else
  fi;
  i = 0; most = 0; length = 0
}

/* The keepers are alike, so the first lease may as well be from keeper 0. */
#define ISSUE(m, wanted) d_step { \
  issued < LEASES && M(m).reports > 0 && (K == 0 || issued > 0) -> issue(m, wanted) }

active [KEEPERS] proctype ledger() {
  do
  :: d_step { issued < LEASES && (seatLeft == 0 || seatHolder == K) -> seatHolder = K; seatLeft = LEASE }
  :: d_step { issued < LEASES -> note(0) }
  :: d_step { issued < LEASES -> note(1) }
  :: ISSUE(0, 0) :: ISSUE(0, FLOOR) :: ISSUE(0, LINK)
  :: ISSUE(1, 0) :: ISSUE(1, FLOOR) :: ISSUE(1, LINK)
  od
}
