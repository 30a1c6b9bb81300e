# Z11: Every restore by the Windows client exited 1

Fixed in 0.8.0. Released in 0.7.0.

**Found by** a tester (a model) who ran the Windows build under Wine 8.0. Nothing here has run on Windows itself.

**How it showed.** The files were in place, and the restore ended with "sync …: Access denied".

**Cause.** A file's ACL is set last, and the file is then synced. It was opened for reading, and Windows flushes only a handle that may write. Every file from Windows has an ACL.

**Fix.** The file is opened for writing before its ACL is set, since the ACL may forbid that afterwards. A read-only attribute is lifted for the open, and put back.
If the open is refused, as by an ACL that the file has just inherited from its folder, the ACL is set without a sync. The contents were synced before the file got its name.

**A wrong guess.** The first fix also reopened the files that a restore keeps as they are. But Windows keeps none, since it lists no change time. Whoever adds that must open those with `openToSync` too, or their sync fails in the same way.

**What Wine cannot show.** It keeps the read-only attribute and the ACL in the same mode bits, so setting one undoes the other.

**Test.** `TestZ11_TheWindowsClientRestoresWhatItSaved` in `e2e/windows`. `OnWindows` in `e2e/wine_linux.go` gives any test such a machine.
