# N15a: A restore lost metadata, or gave files to the wrong user, with exit 0

Fixed. The content is still restored, and the restore then fails.

**Found by** a model that [tried the manual's warnings](../warnings.md).

**How it showed.** The manual warned of both ([W4 and W5](../warnings.md)). A file of `ana` with the mode 0600 came back as `bob`'s, because `ana` was unknown on that machine and her number was his. And root restored a file without its ACL. Each drew only a note.

**Fix.** `restore/flaws.go` and `owners.go`. An account that is unknown here, and whose number is another name's, is replaced by that of whoever restores, in ACLs too. That, or an owner, mode, time or attribute that the destination refuses, gives exit 1.
An ordinary user is not failed for what only root may set. The note of a stopped restore carries the failure to the resume, which made it version 3. A file with such an account is never left as "right already", or a second run would exit 0.

**What the first try got wrong.** It failed the rollback of a tree with a read-only mount in it, since that mount's top takes no owner. That refusal is now excused. A read-only mount for which the backup has content was named already.

**Not taken.** Treating each such entry as a missed path. That would print a line for every file on a volume without ACLs, and keep `--delete` from deleting, though no content is missing. The message has a count and an example, and `--overwrite --dry-run` lists the rest.

**Cost.** A restore onto a volume that refuses some metadata now exits 1.

**Tests.** Those of `restore/flaws_test.go`, and `TestARefusedACLOpensAFileToNobody`.
