# N24: Mixed releases blamed the credential

Fixed. A node of another release gives exit 5, and the error names the releases.

**Found by** a tester of 0.5.0 (a model).

**How it showed.** With one site upgraded, a backup at the other exited 8: "it has expired or belongs to another cluster". The packaged timer does not retry that.

**Cause.** A new node refused an old one while it judged the certificate. TLS reports that as a bad certificate, which the old node passed on to its client.

**Fix.** Releases before 0.5.0 are refused at the hello, where they find no common protocol. A node of 0.5.0 offers just what a client of 0.5.0 does, and those are still served. So it gets through the handshake, and each of its calls is refused as unavailable, with the reason. A caller that is refused at the hello says that the node may run an earlier release.

Since 0.8.0 no program of 0.5.0 is served. A node still gets *unavailable*, and a client is told to upgrade.

**Cost.** None is known.

**Tests.** `TestAProgramOfTheFormerProtocolIsToldToUpgrade` in `wire`, and `TestOnlyThisProtocolAndTheFormerGetThroughTheHandshake` in `pki`.
