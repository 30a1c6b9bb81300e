# C20: One zero byte turned a file of patterns into nonsense

Fixed. A byte order mark decides the encoding, and any other file with a zero byte is refused.

**Who found it.** The review of 0.4.0.

**How it showed.** A UTF-8 file to which PowerShell had added, or a list from `find -print0`, was read as UTF-16. No pattern worked, nothing was said, and what was to stay out was saved.

**Cause.** Any zero byte was taken as a sign of UTF-16 with no mark.

**Fix.** That guess is gone. The refusal names the likely causes.

**Not covered.** UTF-8 that is added to a UTF-16 file reads as valid letters, and only a guess could tell.

**Test.** `TestPatternFilesAsEditorsSaveThem`. It used to demand that UTF-16 without a mark be read, and now demands the refusal.

**Cost.** UTF-16 without a mark must be saved again.

**Attacked.** By 12 variants of a file of patterns, each read rightly. It held.
