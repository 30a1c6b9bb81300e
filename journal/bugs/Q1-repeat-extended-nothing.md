# Q1: A repeat of `--once` exited 0 and extended no lock

Fixed. A repeat always logs its keep and its lock.

**Found by** a tester of the core (a model).

**How it showed.** With one site's clocks two days slow, a repeat with `--lock 1d` exited 0. The backup could be erased 29 seconds later.

**Cause.** The gateway skipped the change if the backup's date was later already. A period is a date and a countdown, and only the countdown outlasts wrong clocks.

**Fix.** The change is always logged, and takes the greater date and the greater countdown. At level 3 it has `at_least`, so a longer lock does not refuse it. Below that level a lock is skipped only if both its date and its countdown are covered, and a doubtful one exits 5. A site on old disks took up a keep only by its date, so each keep that may lengthen the countdown now has a later date too, if only by a millisecond.

**What was dropped.** Starting the countdown anew at each repeat costs it up to two ticks, so frequent repeats would have kept a long lock from ever ending. A countdown that is long enough is left running.

**Cost.** A repeat that asks for less than the backup has now takes a change at both sites, and an audit entry.

**Tests.** `TestQ1_*` in `internal/node/tests/once`.
