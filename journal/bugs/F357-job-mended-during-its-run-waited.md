# F357: A job that was mended during a failing run waited five minutes

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** A job was changed while it ran, or while its agent was stopped. The old form failed, and the new one was not tried at once.

**Cause.** The end of a run set the pause, whichever form of the job it had run.

**Fix.** A failure of a form that has since been changed asks for a run.

**Cost.** None.

**Test.** `TestF357_AJobThatIsMendedWhileItFailsIsTriedAtOnce`.
