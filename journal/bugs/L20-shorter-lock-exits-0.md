# L20: A shorter lock exited 0

Fixed. A lock is refused if it ends sooner by its date and is shorter than what may be left of the countdown.

**Who found it.** The review of 0.4.0.

**How it showed.** On an idle cell, `lock --for 110s` exited 0 just after `lock --for 120s`. The lock was not shortened.

**Cause.** The countdown was taken to have begun at the last tick, up to 30 s before the lock.

**Fix.** `Period.outlasts` settles what the countdown cannot, by the dates. A lock that is longer by its countdown is still accepted whatever the dates say.

**Test.** `TestR13_ALockThatIsShorterBySecondsIsRefused`.

**Cost.** None. Entries without `Intent.strict` are judged as before.

**Not enough.** A tick before each `lock` misses the lock that a backup is committed with.

**Attacked.** By reading, with the dates ahead of the countdown and behind it. No lock is shortened.
