# F124: A restore of deep folders failed under a low limit on open files

Fixed.

**Found by** a tester (a model).

**How it showed.** With 128 open files allowed, it exited 1 with most files missing.

**Cause.** It kept 128 folders open, whatever the limit.

**Fix.** It keeps an eighth of the limit open, at most.

**Cost.** Under a limit below 1,024, folders are opened again more often.

**Test.** `TestF124_DeepFoldersAreRestoredUnderALowLimitOnOpenFiles`.
