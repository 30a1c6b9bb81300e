# TP5: The MariaDB recipe could not restore a table that uses a sequence

Fixed in 0.9.0, in the manual, but for invalid bytes in an `ascii` column.

**Found by** a tester who attacked MA2's fix (a model).

**How it showed.** The restore dropped a table whose default is `NEXTVAL`, failed, and left it empty. With exit 0, 30 February became a zero date, and characters of cp932 changed.

**Cause.** The dump locks each table while it loads it, and not its sequence. It loads under an SQL mode of its own, and passes all text through Unicode.

**Fix.** The dump takes no locks for loading. The load allows invalid dates and skips `CHECK`s. The command refuses columns of other character sets than Unicode's, `latin1` and `ascii`.

**Tried and failed.** `--default-character-set=binary` kept cp932's bytes, but garbled `latin1` definitions, and emptied an `ENUM`'s values.

**Test.** `TestMA2_TheMariaDBRecipesRestoreWhatTheySaved` has all of these.

**Cost.** Databases of other character sets need the recipe with `mariadb-backup`.
