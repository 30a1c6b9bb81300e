# N12b: A rollback onto a blank disk could not be resumed

Fixed before any release had it. A resume goes by what its first try found.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**How it showed.** `--overwrite` or `--delete` onto a replaced disk was stopped during its final renames. The same command then exited 1, "the backup saw another volume here". Hard links were missing, and the top kept root's owner and mode. A dry run on the blank disk exited 1 too, though the real run succeeded.

**Cause.** A restore into an empty folder compared no volumes only because it looked at nothing there. The resume and the dry run did look, and the resume took its own files for ones that a mount had hidden.

**Fix.** What came after the destination was seen blank cannot have been hidden from an earlier backup. The first try leaves an empty file in its hidden folder to say so. A resume then replaces files and sets modes. It still deletes nothing on another volume.

**Rejected.** Using the note of the final renames: a resume with `--overwrite` drops that, so a second stop would fail again.

**Cost.** The hidden folder has one more empty file.

**Test.** `TestARollbackOntoABlankDiskResumesAsItBegan`, which stops twice.
