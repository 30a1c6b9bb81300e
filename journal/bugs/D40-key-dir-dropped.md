# D40: A config without its `key_dir` left key shards behind

Fixed. Such a node refuses to start, and says where its shards are.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `key_dir` was set by hand, as the manual advises, and `node config` later wrote a config without it. The node started with no keys. Its old shards stayed where no erasure reaches them.

**Cause.** Only the config said where the keys were.

**Fix.** The file `key-dir` in the data folder names the last such folder. A start is refused while that has a file of slots and the present place has none.
Moving them by itself was rejected: the data disk may be one that keeps erased keys, which is why they were apart.

**Test.** `TestR14_AConfigThatLosesItsKeyDirIsRefused` in `shapes`, which fails without the fix.

**Cost.** One small file.
