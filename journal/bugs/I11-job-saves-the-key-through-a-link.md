# I11: A job saved the machine's private key through a link

Fixed.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** Where `/etc/lockvault` or its `client.json` was a link, a job that named that file was not refused.

**Cause.** A resolved path was compared with the unresolved folder, as text.

**Fix.** A named path is refused if it, or a folder above it, is the same file as the secret folder or anything in it. That covers hard links and bind mounts. A linked folder's target is excluded too.

**Cost.** A job cannot name a file to which `/etc/lockvault` has a link, secret or not.

**Test.** `TestI11_NoJobSavesTheSecretsUnderAnotherName`.
