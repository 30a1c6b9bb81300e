# F151: An agent never renewed its credential, or learned of a replaced site

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** A credential with nine days left still had nine after two of its agent's backups. And once a site had been replaced and the other failed, the agent found no node.

**Cause.** A command brings its config up to date when it has done its work. An agent never has.

**Fix.** The agent does so after each call that is answered. After a failure it waits an hour, since each try may add to the audit trail.

**Cost.** One more small call each time that it calls in.

**Test.** `TestF151_AnAgentRenewsItsCredential`.
