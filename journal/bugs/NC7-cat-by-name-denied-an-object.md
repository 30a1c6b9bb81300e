# NC7: `cat --by-name` said that a live S3 object did not exist

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** `cat latest KEY --by-name --source s3:BUCKET` exited 4.

**Cause.** That flag looks among the names of streams, and an object is none.

**Fix.** A bucket that has no such stream gives exit 2, and the advice to use `--job KEY`.

**Test.** `TestNC7_ALiveObjectIsNotCalledAbsentWhenAskedForAsAStream`.
