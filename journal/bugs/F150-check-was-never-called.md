# F150: `Input.Checked` was ignored for paths and images

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A Go program gave a check that failed, and the backup was committed.

**Cause.** Only streams and commands called it.

**Fix.** Every input does, once it has been read.

**Cost.** None.

**Test.** `TestF150_ACheckCanFailAnyInput`.
