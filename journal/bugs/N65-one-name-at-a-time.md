# N65: an administrator read everything, one name at a time

A credential for one source needed no approval, so that reinstalling a machine would need no officer. We had taken "one source" for a small exposure.
A tester, as administrator alone, invited every source's name with one `credential invite --names`, enrolled each token, and read all the backups.

Once there has been an officer, a credential for a source that has backups now needs approval, as an S3 key for a bucket that exists does. Cell 0 asks the source's
catalog cell, with the call that a first backup already uses to find earlier ones. New machines need no officer. The price is an officer in every reinstallation.

| Rejected, by reasoning | Why |
| --- | --- |
| Asking the registry whether the source has a credential | A source that a central scheduler backs up has none. |
| Approval for every machine | An officer who approves each new laptop soon stops reading the requests. |
| Waiving approval for a recovery whenever asking for it fails | An administrator could repeat the command until it met an election. It is waived only if the cell finds its twin away. |

Two ways remain, and the manual names both.

- While a site is away, recovery credentials need no approval. Approvals are two-site records, and servers must be restored within the hour. An approval at one site would need a new kind of record. [H5](H5-administrator-reads-alone.md) added that.
- The administrator makes each machine's first credential. The cluster cannot tell whether he has kept it, or a spare token.

The test is `TestN65_ACredentialForASourceWithBackupsNeedsAnOfficer`.

**Cost.** Enrolling a reinstalled machine needs an approval.
