# F362: A twin's refusal passed for silence

Fixed.

**Found by** a tester of the core (a model).

**How it showed.** A backup was erased and its machine's credential revoked. West then went back to machine images during a cut. That machine reached both sites, and restored the erased backup from west with exit 0. With a valid credential it exited 4.

**Cause.** A client checks an answer that is given alone with the twin's nodes. It dropped all their errors, so it took their refusal of its credential for silence.

**Fix.** If a node of the twin says that the credential is revoked, suspended or expired, an answer from a cell that has restarted without its twin is not taken, and the command exits 8. Those refusals are told by their words (`api.HasEnded`), which are the same in 0.6.0. Other refusals have the same kind, such as that of a stranger at a node's address, and must not stop a restore.

**What is left.** A cell that has not restarted still serves a credential that only its twin has revoked, as the manual says. Such a client cannot learn from the twin that this cell has been replaced.

**Cost.** A person who is suspended at one site can no longer read from the other while that has restarted and is cut off, if their machine reaches both.

**Test.** `TestR16_ARevokedCredentialGetsNoOldAnswerWhileItReachesASiteThatKnowsBetter`.
