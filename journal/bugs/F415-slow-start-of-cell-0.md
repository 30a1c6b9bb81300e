# F415: Cell 0 took minutes to start, and `status` said that it had no leader

Fixed. Nothing was lost.

**Found by** a model, in [a power cut of 1,000 nodes](../where-the-time-goes.md#the-power-cuts) with 520,000 credentials.

**Causes.** A cell 0 that starts copies its twin's credentials. It logged each one again, though it had them all. And the twin found each page by counting from the first credential, so its work grew with the square of their number. Only the first cause had been guessed.
Meanwhile the leader reported no figures, and `status` took that for a cell without a leader, whose data was unreadable. With both sites in that state it could point to the runbook's steps for a lost log.

**Fix.** A credential is logged only if applying it would change something. Cases are still all logged, since one command of a page can take back what the next seemed to repeat. From format level 4, a request names the serial at which its page starts. Below that level the twin still counts.
`status` lists such a cell in `closed_cells`, and says that its margin is not known yet.

**Measured** on 16 nodes that shared three cores, with 520,000 credentials and no backups. All were started together. The time is from east's election until its first node served. The runs were in this order, on one cluster, and the program from before ran only once.

| Program | Seconds |
| --- | --- |
| Logs only what is new, and counts without decoding | 26, 25 |
| Only counts without decoding | 109 |
| Before | 206 |
| Logs only what is new, and counts without decoding | 61, 60 |
| Logs only what is new, and names the serial: the fix | 9.0, 8.3, 8.0 |

Counting without decoding needed no new field, and looked good enough at first. It became slower once every record had been written again, and a profile showed the twin's leader still scanning.

**Tests.** `TestR8_ACellThatStartsLogsOnlyTheCredentialsThatItLacks`, and `TestACellThatCatchesUpWithItsTwinIsNotSaidToLackALeaderOrData`.
