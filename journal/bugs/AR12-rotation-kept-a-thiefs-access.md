# AR12: A rotation installed a copied secret, and kept what a second `admin` had issued

The first is fixed at any format level. The second is fixed in clusters that `init` makes at level 5.

**Found by** two testers (models), on real programs.

## The copied secret

**How it showed.** A `secret rotate` was refused, since a node was down. Somebody later copied the file, and so the secret was rotated. That exited 0, and her copy still opened everything.

**Cause.** The command saves the new secret before it asks, and the next run asked for the same one. It had to, since an officer approved a fingerprint.

**Fix.** Each run that asks draws a fresh secret, and an officer approves the act. The audit entry still has the fingerprint. After a final refusal the file is written back as it was.
A secret whose request has an unknown outcome moves to the file's `abandoned` list. It is never asked for again, and is taken up only if the cluster turns out to have it. A run that draws no secret says so.

| Option that was dropped | Why not |
| --- | --- |
| Keep the ticket in the file, and withdraw it at the next run | A log that has restarted cannot say that the request never acted, so the secret would have to be kept anyway. |
| Skip the doubtful secret, and ask for the generation after it | Each interrupted run would use up one of 200 generations. |

## The second `admin`

**How it showed.** The administrator from `init` had never connected. Another credential called `admin`, from a copy of the file, raised no warning, and what it issued outlasted a rotation.

**Cause.** The cluster took the first credential of that name and role that it met for the first administrator's.

**Fix.** `init` notes that credential's key and rights in the secrets file, and every node's config has the note. A serial would not do, since the file's holder can choose one. The note is not in the map, because clients of 0.8.0 refuse a config whose map has an unknown field.

**Not fixed.** An older cluster has no note, and nothing that it stores tells the two apart. Trusting neither would end every machine that its first administrator has enrolled. So it goes on as before, and the manual says so. `TestKnownBug_AR12_` shows it.

**Tests.** The four `TestAR12_` in `node/tests/rotation/refused_test.go`, and `TestAR12_InitNotesItsAdministratorInEveryNodesConfig`.

**Cost.** Against nodes of 0.8.0, the new client cannot get a rotation approved, and says to upgrade them first. Programs of 0.8.0 refuse the secrets file of a cluster that was made at level 5.
