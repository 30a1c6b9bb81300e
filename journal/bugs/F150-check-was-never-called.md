# F150: `Input.Checked` was ignored for paths and images

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A Go program gave a check that failed, and the backup was committed.

**Cause.** Only streams and commands called it.

**Fix.** Every input does, once it has been read. The first fix missed `client.Snapshot`, whose input is made anew once the snapshot is taken. A tester of the Go client (a model) showed that.

**Cost.** None.

**Test.** `TestF150_ACheckCanFailAnyInput`, and `TestF150_ACheckCanFailASnapshot`, which needs root.
