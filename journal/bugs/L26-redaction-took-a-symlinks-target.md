# L26: Redacting a symlink destroyed what it pointed to

Fixed. A redaction takes the entry that a path names, and no more.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `redact ID --path patients/forms`, a link to `../templates`, exited 0 and removed all the templates too. 0.4.0 removed the link. No release had this.

**Cause.** The fix of L5 had cases follow a path's last name, and every redaction shared that code.

**Fix.** A redaction follows symlinks on the way, and stops at the last name. A case learns the target as another name, prints it, and has it redacted as that.

**Test.** `TestARedactionOfASymlinkLeavesWhatItPointsTo`.

**Cost.** A backup that first shows a link's target to a case is redacted twice by `case redact`.
