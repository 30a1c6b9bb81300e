# A39: A renewal undid an enrolment

Fixed. A renewal writes only over a config that still holds the same credential.

**Who found it.** A tester, by reading. A developer reproduced it on real processes.

**How it showed.** A long backup ran with a certificate that was due for renewal. Meanwhile `enrol --replace` gave the machine a new credential, and exited 0. When the backup ended, it wrote the old credential, renewed, over the file.
The new key was lost and its token spent. Once the old credential was revoked, the machine's backups exited 8.

**Cause.** `RenewIfDue` took the file to be what the client had read at its start.

**Fix.** It compares the serial in the file with its own before it asks for a certificate. `config.Client.Renew` compares again after its sync, just before the rename, which also covers the writing of a newer map.

**Limit.** The last look and the rename are two system calls. A lock would close that gap only against Lockvault's own writers, and would let a paused command hold up an enrolment.

**Tests.** `TestARenewalLeavesAConfigThatWasEnrolledAgainMeanwhile` and `TestARenewalNeverReplacesAnotherCredential`. Each fails without the fix.

**Cost.** A renewal reads the config twice more. It no longer writes over one that has become unreadable, and says so in a note.
