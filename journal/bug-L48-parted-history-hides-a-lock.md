# L48: Images of a parted history hide a lock that the client can see at the twin

Open. No fix has been tried yet.

**Who found it.** A tester of the fix of [D55](bug-D55-restarted-twin-vouched-for-no-lock.md).

**How it shows.** Both sites go back to images of whole machines, and a backup is then locked. With the link cut, east starts on its later images, which have more backups and locks from the abandoned history.
West runs whole. `list` and `list --site east` show the backup without its lock, with exit 0. `restore latest` gives an abandoned backup, and `list --site west` exits 5. With the link up, east catches up.

**Cause, from reading the code.** Protections are compared by their number in the trail alone. `catalog.ProtectsFrom` takes any protecting entry at or past that number, so east's longer trail vouches for west's lock.
West lacks east's higher numbers, so the client does not count it as compared, and never asks for its answer.

**In part a regression.** At e88158f, `list --site east` exited 5 here. Plain `list` and `restore latest` were wrong at times then too.

**What to try.** In `Route.ask`, exit 5 when the twin has compared itself but lacks a protection. Or fetch its answer then too, and apply `protectsOtherwise`.
Neither may let one straggler stop the only site's listings, as in [P19](bug-P19-straggler-stopped-listings.md).

**Test.** `TestKnownBug_L48_ImagesOfAPartedHistoryHideALock`.
