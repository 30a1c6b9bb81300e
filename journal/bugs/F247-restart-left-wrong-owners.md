# F247: `recover --restart --only` exited 0 and left wrong owners

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 lacks it.

**How it showed.** A source came back without its owners, since an account was missing. The account was made, and the advised `--restart --only` called the source back and changed nothing.

**Cause.** A folder with all of the backup's bytes counted as back, whatever its metadata. Before [I7](I7-recovery-overwrites-a-source-in-use.md), the second run had mended that.

**Fix.** With `--restart --only`, such files and folders get their metadata. Any other run by root fails for a source whose files differ so, and changes nothing, since it may be in use. The comparison also follows the step's `numeric-owner`.

**A mistake in the first fix.** A folder's time counted too, so one new file had the source restored again, which replaced its open hard-linked files. A tester of the fix (a model) showed that.

**Cost.** If root repeats a finished recovery after a `chmod` or `touch`, it fails as it does after a write. For another user the folder still counts as back, since owners always differ there.

**Test.** The part of `TestARecoveryTouchesOnlyWhatIsNotBack` that starts with F247.
