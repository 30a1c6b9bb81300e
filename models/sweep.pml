/* One site's cleanup (docs/design.md, "Cleanup") racing backups over one shared slot.
 * Two catalog cells are marked at different moments; the slot's cell has a
 * replica that lags. With GROUPS, one writer commits small backups in groups.
 * Each other -D switch drops one rule and must break the model. */
#define CYCLES 5
#define WRITERS 2
#define NONE 255

mtype = { live, condemned, reclaimed, absent };

#ifdef OWN_PACK                           /* the slot is in a pack that a group has yet to register */
#define AT_FIRST absent
#else
#define AT_FIRST live
#endif

mtype slot = AT_FIRST, lagging_slot = AT_FIRST;   /* at the leader; at a lagging replica */
byte swept = 0, lagging_swept = 0;        /* last cycle applied there */
byte condemned_in = 0;
byte cell_epoch[WRITERS];                 /* writer i's catalog is cell i */
byte upload[WRITERS] = NONE;             /* oldest epoch the open upload holds */
bool backup[WRITERS];                     /* a committed backup reaches the slot */
bool upload_root[WRITERS];               /* its parent or checkpoint reaches it */
bool granted[WRITERS];                    /* the open upload relies on the slot */

bool intent;                              /* the group's home, at the other site, has logged its commit */

#ifdef SWEEP_REPEATS                      /* "condemned in an earlier cycle" alone is not enough */
#define FRESH true
#else
#define FRESH (swept < n)
#endif
#ifdef LATE_ANSWERS                       /* a claim's answer may arrive after a renewal */
#define NEEDED (backup[0] || backup[1])
#else
#define NEEDED (backup[0] || backup[1] || granted[0] || granted[1] || intent)
#endif

inline claim(i, epoch) {
#ifndef ANY_REPLICA_ANSWERS
  lagging_swept >= epoch;
#endif
  if
  :: lagging_slot == live -> granted[i] = (upload[i] != NONE)
  :: lagging_slot == reclaimed || lagging_slot == absent
  :: lagging_slot == condemned ->
#ifdef NO_RESCUE
     granted[i] = (upload[i] != NONE)
#else
     atomic { if
              :: slot == reclaimed
              :: else -> slot = live; granted[i] = (upload[i] != NONE)
              fi }
#endif
  fi
}

#ifdef GROUPS
#if defined(GUESS_TRUSTED)
#define HELD (held_under >= epoch || !own)
#elif defined(PACK_TRUSTED)
#define HELD (held_under >= epoch || own)
#else
#define HELD (held_under >= epoch)
#endif

inline claim_or_store() {                 /* neither promises anything until the group's epoch is known */
  if
  :: atomic { slot == absent -> slot = live; held_under = swept; holds = true; own = true }
  :: atomic { lagging_slot == live -> select (held_under : 0 .. lagging_swept); holds = true }   /* under any guess that is answered */
  :: atomic { lagging_slot == condemned -> select (held_under : 0 .. lagging_swept) }
     atomic { if :: slot == reclaimed :: else -> slot = live; holds = true fi }
  fi
}
#endif

inline claim_again(i, epoch) {            /* the servers' own check */
#if defined(LATE_ANSWERS) && !defined(NO_FINAL_CLAIM)
  if :: granted[i] && !upload_root[i] -> granted[i] = false; claim(i, epoch) :: else fi
#else
  skip
#endif
}

proctype writer(byte i) {
  byte epoch; bool listed, answer_due;
  do
  :: atomic {                             /* begin */
       epoch = cell_epoch[i]; upload[i] = epoch;
       if
       :: backup[i] ->                    /* inherit the slot from the parent */
          granted[i] = true;
#ifndef PARENT_NOT_HELD
          upload_root[i] = true
#endif
#ifdef HOMES_PIN_TRUSTED
       :: i == 0 -> granted[i] = true     /* from a parent that only the other site pins */
#endif
       :: skip                            /* or claim it below, as when the parent has gone here */
       fi }
     do
     :: !granted[i] && upload[i] != NONE -> claim(i, epoch)
#ifdef LATE_ANSWERS
     :: atomic { i == 0 && !granted[i] && upload[i] != NONE && lagging_swept >= epoch && lagging_slot == live ->
                 answer_due = true }
     :: atomic { answer_due -> answer_due = false; granted[i] = (upload[i] != NONE) }
#endif
     :: upload[i] != NONE && epoch != cell_epoch[i] ->      /* renew */
#ifdef RENEW_IN_ONE_STEP
        listed = granted[i];
        if :: !granted[i] -> claim(i, epoch) :: skip fi;
        epoch = cell_epoch[i];
#else
        epoch = cell_epoch[i];            /* later claims use the new epoch */
        claim_again(i, epoch);
        listed = granted[i];              /* then list all claimed under the old */
        if :: !granted[i] -> claim(i, epoch) :: skip fi;
#endif
        atomic { if
                 :: upload[i] != NONE -> upload_root[i] = upload_root[i] || listed; upload[i] = epoch
                 :: else
                 fi; listed = false }
     :: break
     od;
     claim_again(i, epoch);
     atomic {                             /* commit, unless fenced */
       if
       :: upload[i] != NONE -> backup[i] = backup[i] || granted[i]
#ifdef FENCED_MAY_COMMIT
       :: upload[i] == NONE -> backup[i] = true
#endif
       :: skip
       fi;
       upload[i] = NONE; upload_root[i] = false; granted[i] = false; epoch = 0; answer_due = false }
  od
}

#ifdef GROUPS
/* Writer 0, as a group with one member. This site may be its home or its twin: at the home the
 * guess is right and nothing comes before the opening, which are among the cases here. */
proctype group() {
  byte epoch, held_under;                 /* the group's; the one under which the slot was claimed or registered */
  bool inherits, pinned, holds, own;
  do
  :: if
     :: backup[0] -> inherits = true      /* the client reads its parent. No log knows of it. */
#ifdef PARENT_AS_READ
        ; pinned = true
#endif
     :: claim_or_store()                  /* before the opening */
     :: skip
     fi;
     atomic {                             /* open */
       epoch = cell_epoch[0]; upload[0] = epoch;
       if :: inherits && backup[0] -> pinned = true
#ifndef GROUP_PINS_NOTHING
             ; upload_root[0] = true
#endif
          :: skip                         /* the parent has gone, or is not pinned here */
       fi }
     if
     :: !inherits && !holds -> claim_or_store()   /* or after it */
     :: skip
     fi;
     atomic {
       if
       :: pinned || holds && HELD -> granted[0] = (upload[0] != NONE)
       :: else
       fi;
       holds = holds || inherits; held_under = 0; inherits = false; pinned = false; own = false }
     if
     :: holds && !granted[0] && upload[0] != NONE -> claim(0, epoch)   /* again, under the group's epoch */
     :: else
     fi;
     atomic { intent = granted[0]; holds = false; epoch = 0 }   /* the home commits, unless it has ended the group */
#ifdef ENDS_BEFORE_DECISION
     atomic { upload[0] = NONE; upload_root[0] = false; granted[0] = false }
#endif
     atomic {                             /* this site adds the member and ends the group, in one entry */
       backup[0] = backup[0] || intent; intent = false;
       upload[0] = NONE; upload_root[0] = false; granted[0] = false }
  od
}
#endif

proctype environment() {
  do
  :: backup[0] = false                    /* erased or expired */
  :: backup[1] = false
  :: atomic { !intent -> upload[0] = NONE; upload_root[0] = false; granted[0] = false }   /* fenced */
  :: atomic { upload[1] = NONE; upload_root[1] = false; granted[1] = false }
  :: atomic { lagging_slot = slot; lagging_swept = swept }
  od
}

inline sweep(n, marked) {
  atomic {
    if
#ifndef SWEEP_REPEATS
    :: swept == n                         /* a cycle touches a pack once */
#endif
    :: FRESH && (slot == live || slot == condemned) && marked -> slot = live
    :: FRESH && slot == live && !marked -> slot = condemned; condemned_in = n
    :: FRESH && slot == condemned && !marked && condemned_in < n -> slot = reclaimed
    :: else
    fi;
    swept = n }
}

proctype collector() {
  byte n, i; bool marked;
  for (n : 1 .. CYCLES) {
    marked = false;
    for (i : 0 .. WRITERS - 1) {
      cell_epoch[i] = n - 1;
#ifndef NO_DRAIN
      upload[i] == NONE || upload[i] >= n - 1;
#endif
      marked = marked || backup[i] || upload_root[i]
    }
    sweep(n, marked);
    if :: sweep(n, marked) :: skip fi     /* a new leader may repeat the entry */
  }
}

init {
  atomic {
    backup[0] = (slot == live);
#ifdef GROUPS
    run group();
#else
    run writer(0);
#endif
    run writer(1); run environment(); run collector() }
}

#ifdef NEVER_RECLAIMS
ltl goal { [] (slot != reclaimed) }       /* must break: cleanup does reclaim */
#elif defined(NEVER_COMMITS)
ltl goal { [] !(intent && swept == CYCLES) }   /* must break: a group does commit, after any number of cycles */
#else
ltl goal { [] !(slot == reclaimed && NEEDED) }
#endif
