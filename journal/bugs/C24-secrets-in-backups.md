# C24: Credentials and key shards got into backups

Fixed. A file that is no longer named is judged again, and key shards are found behind any number of zeros.

**Who found it.** The review of 0.4.0.

**How it showed.** A credential that was named once was in every later backup of its folder. A file of key shards that began with free slots or a hole was saved.

**Cause.** Only a reading judges a file, and only by its first bytes.

**Fix.** A file that the parent named, and this backup does not, is read again. One that is sparse or starts with zeros is also judged from its first page that holds anything.

**Test.** `TestASecretIsSkippedBehindZerosAndAfterItWasNamed`, and both scripts.

**Cost.** A file's first zeros are read twice, unless they are a hole.

**Attacked.** By reading, with hard links and redacted parents. It held.
