# A25: A good recovery credential ended when its site started on old disks

The rule since 0.6.0: every new life of its site ends a recovery credential. See [N14](N14-credentials-end-with-a-life.md). The rest of the page describes 0.5.0.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** In the recorded check (seeds 6003 and 6004), a recovery credential was denied within its life, after its site had gone back to old disks.

**Cause.** The site's marks showed that its log had lost changes to these credentials. It could not tell which, so it ended them all.

**Fix.** Beside its mark, each node of cell 0 keeps the records themselves. A node that finds the log behind puts them back, with their used time and revocations, and ends only those that it lacks.
It first has any voter that has seen more do so, and waits for a majority, of which one has each acknowledged revocation. Every node asks so once after its start, before it vouches for a credential.
Without a majority's word in 5 seconds, or with its copy damaged, it ends them all as before. The leader does this before it takes the twin's records, which prove nothing about an end.

**Tests.** `TestR16_OldDisksEndOnlyTheRecoveryCredentialsThatHadEnded` (removed), with the twin and without, and `TestR16_NodesThatMissedARevocationDoNotPutItsCredentialBack` (removed), in `access`.

**Cost.** While a recovery credential runs, each node of cell 0 rewrites a file every 10 seconds, of some 130 bytes for each that the site has ever issued. One more call to each voter after a start.
The registry's command has one more field.

**What was rejected.** Taking the changes from the twin, if it has all that the marks count. These credentials are for the days on which the twin is away.

**What is left, and why.** A site is replaced, or loses its state folders along with the credential's issue. Take two pasts. In one, the link fails and the site is then destroyed. In the other, the credential is revoked between those two.
The twin has the same record in both, and nothing else is left. So the credential works after both or after neither, and a revoked one that works is worse.
`TestKnownBug_A25_ASiteThatIsReplacedEndsAGoodRecoveryCredential` (removed) shows it.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N14](N14-credentials-end-with-a-life.md) cover this now.
