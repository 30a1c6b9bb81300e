# F145: A credential past the first 4 KiB of a short text was saved

Fixed.

**Found by** a tester of the known limits (a model).

**How it showed.** A setup script with a client's config at its end was saved, with no note.

**Cause.** Texts of up to 64 KiB count as a pasted config, but only their first 4 KiB were looked at.

**Fix.** All 64 KiB are. A longer text is a document, and is saved on purpose: to leave out a mailbox for one credential would lose data.

**Cost.** Up to 60 KiB more of each file that is read are searched, in memory.

**Test.** `TestTheClustersSecretsAreKnownByContent`.
