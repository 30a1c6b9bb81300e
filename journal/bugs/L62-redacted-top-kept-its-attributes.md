# L62: A redacted top kept its attributes

Fixed. The copy of a backup that loses everything has a bare top.

**Who found it.** A tester of the core.

**How it showed.** A patient's folder had a name in an extended attribute, and was backed up by itself. After the case had closed, a restore of the empty copy gave the attribute back.

**Cause.** A tree needs a root, so that entry was always copied as it was.

**Fix.** If the root is among what goes, a made-up folder stands for it.

**Test.** `TestARedactionOfABackupsTopKeepsNothingOfThatFolder`. It fails without the fix, and the tester's script passes with it.

**Cost.** None. Empty copies that earlier releases made keep their top's attributes until they are erased.
