# A25: A good recovery credential ends when its site starts on old disks

Open. It is the cost of [A4](bug-A4-recovery-credential-returns.md)'s fix, which stays, since a revoked credential that works again is worse.

**How it shows.** In the recorded check (seeds 6003 and 6004), a recovery credential was denied within its life, after its site had gone back to old disks.

**Cause.** The site's marks show that its log has lost changes to these credentials. It cannot tell which, so it ends them all.

**Left to try.** No fix has been tried. Where the twin has a copy of every change that the marks count, the site could take those and end none.

**Test.** `TestKnownBug_A25_ASiteOnOldDisksEndsAGoodRecoveryCredential` in `access`.
