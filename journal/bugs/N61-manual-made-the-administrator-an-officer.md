# N61: By the manual, the administrator became his own second person

Fixed before any release.

**How it showed.** In [a trial by the manual alone](../package.md#a-newcomers-trial-of-060). The installation said to set policies before inviting officers, and the page on policies began with
`credential issue policies --role admin,compliance`. That file was then the cluster's first officer. With it the administrator approved his own requests for a compliance and a restore credential.

**The fix.** The cluster [cannot tell who holds a key](../approvals.md#what-it-cannot-do), so the procedure has to be right. The first officer is now invited with both roles, and sets the policies herself.
The auditor's check asks that the administrator holds no name with the compliance role.

**Cost.** Setting up policies that lock takes an officer.
