# L36: Closing a case fails a slow small backup of its sources

Fixed, but for a known limit. A closing waits for a slow small backup, unless that cannot open an upload within the closing's 2 seconds.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** In the recorded check (seed 6005), a slow node held a small backup up for 4 s while a case on its source closed. The backup exited 5.

**Cause.** It is the cost of [L6](L6-case-closes-over-small-backup.md)'s fix. The case's paths are gone once it has closed, so a backup that outlasts the closing cannot be searched for them, and gives up.

**Fix.** A small try that has lasted a second opens a stand-in upload at another node (`backup/standin.go`). The closing waits for it. If the try is turned away and may not start afresh, the backup goes on with that upload, and is searched. Otherwise the upload is ended unused.

**Tests.** `standin_test.go` in `casework`. L6's two tests held a backup up until the closing had ended, which would now wait for ever. They also cut its client off meanwhile, and demand what they did before.

**Cost.** One field in `BeginReply`. A slow small backup takes one more connection, and an upload's opening and end. A node's Hello allows that to 30 tries a second, and 100 at once, so a flood does not feed itself: three saturated nights took 9, 21 and 13 s with it and 13, 16 and 19 s without, on a noisy machine.
A small backup whose source hangs now holds a closing up, as a large one does, and one that is killed does so until its upload times out.

**Still open.** A client that is frozen or cut off, or whose cell has no leader, or that is allowed no stand-in in a flood, still exits 5: `TestKnownBug_L36_AClosingFailsASmallBackupThatNoNodeHearsFromMeanwhile`. 

**Why that very backup cannot be committed.**
1. A closing cannot tell a silent client from none, and must end. So it may miss a backup that is running.
2. A closed case promises that no backup which was running holds its paths. So such a backup must be searched, or refused.
3. A closed case has forgotten its paths, so it cannot be searched.

To commit it and reopen the case, as for a parked backup that returns, would break step 2 to save one retry. A parked backup may be the only copy, and this one's source is still there. To read the source again by itself would hide that the command began before the closing, and a stream cannot be read twice.

**Built, and dropped.** The client was made to start again after such a closing. The known test then passed, and `TestASmallBackupThatReadBeforeACaseClosedIsNotMade` failed: a command that was running at the closing was committed unsearched. The client cannot tell a harmless backup from that one, by step 3.

**Rejected.** Refusing stand-ins only as they arrive: their connections alone made a saturated night take half as long again (17 and 19 s, against 10 and 13).
Keeping the paths, or hashes of them, for a while after the closing, to search the late backup. Its success or failure would let any machine of those sources test a guess at the paths.

**Checked again for 0.8.0.** The three steps hold for folders too. A closed case promises something of every command that was running at the closing, and a second reading by that command cannot be searched any more than the first. Only a new command falls outside the promise, and exit 5 asks for just that.
