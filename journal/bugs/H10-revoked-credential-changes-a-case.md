# H10: A credential that one site had revoked could change a case at the other

Fixed.

**Found by** reading, when N39 was fixed. A search for the same mistake found that such a credential could also issue others, and reinstate a backup.

**How it showed.** West suspends a person during a cut that east has not noticed. Just as the link is back, she opens a case at east, or makes a new administrator.

**Cause.** These changes judged the credential only as the request arrived. They send no command to the twin's catalog, which is what makes the sites exchange their revocations.

**Fix.** Each now probes the twin, which is that exchange, and then judges the credential again. It costs one round trip between the sites.

**Test.** The cases `case` and `credential` of `TestR26_ASiteThatNoticedNoCutRefusesWhatTheOtherHasRevoked`. Reinstating has no test of its own.
