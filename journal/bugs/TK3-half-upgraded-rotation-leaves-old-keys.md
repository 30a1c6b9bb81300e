# TK3: A half-upgraded cluster called a rotation complete too soon

Fixed. No release had it.

**Who found it.** A tester (a model), who attacked the fix for [KE1](KE1-rolling-start-destroys-keys.md) on real programs.

**How it showed.** Four nodes of each cell were upgraded, and the leaders were not. `secret rotate` said that it was complete, while up to 45 of 100 backups had four shards of a secret from before.

**Cause.** Upgraded nodes count those of 0.8.0 as in doubt, and so kept the replaced shards. They said so in a successful reply to `keys.shed`, which a leader of 0.8.0 does not read.

**Fix.** They answer with an error. A leader of 0.8.0 passes over two errors at most, and two shards open nothing. The error's kind is `locked`, since the wire itself gives `busy` and `unavailable`.

**Test.** `TestTK3_ANodeThatKeepsAnOldSecretSaysSoByAnError`.

**Cost.** A rotation in a half-upgraded cell may complete only once more of its nodes are upgraded.
