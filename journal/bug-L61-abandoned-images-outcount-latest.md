# L61: Images of an abandoned history outcount the latest backup

Open. With the link cut, a client that reaches both sites can be given a backup of the abandoned history as `latest`.

**Who found it.** A developer who tried a limit that [L48](bug-L48-parted-history-hides-a-lock.md) states.

**How it shows.** Both sites go back to images of whole machines, and a backup is then made. No lock, hold or case changes. With the link cut, east starts on its later images, which have more backups. West runs whole.
`latest` is then an abandoned backup, or exits 5 with "west is behind the other site". Under `--site` it exits 5 at both.

**Cause.** The client compares the sites' backups by their counts.

**What was tried.** No fix has been tried yet.

**What is left to try.** Exit 5 when each site has a backup that the other lacks, as L48 does for protections.

**Test.** `TestKnownBug_L61_AbandonedImagesOutcountTheLatestBackup`.
