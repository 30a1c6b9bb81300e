# NC5: A large JSON document with a credential in it was left out

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** A Terraform state of 2 MB had a client's config deep inside. The backup skipped it, with exit 0 and a note, although documents of over 64 KiB must not be left out.

**Cause.** A large cluster's config is itself over that size, so any text that began with a brace counted as one.

**Fix.** A large file counts as a config only if it has a config's header at its top level, or is broken JSON.

**Test.** `TestNC5_ALargeJSONDocumentThatHoldsAConfigIsNoConfig`.

**Cost.** The credential in such a document is now saved with it, as it is in any other.
