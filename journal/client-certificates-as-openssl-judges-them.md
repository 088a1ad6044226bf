# Clients' certificates are judged as OpenSSL judges them

**The problem.** 0.5.0 gave `client-ca.crt` and `client-ca.crl` to rustls's verifier as they were. That admitted [revoked certificates](bugs/revoked-certificate-in-a-later-list.md),
and those of [revoked and expired authorities](bugs/revoked-or-expired-authority-admits-clients.md), which PostgreSQL refuses with the same files.

| option | verdict |
|---|---|
| Sort the lists, and keep only self-signed anchors | Not built. webpki matches a list by name, so an authority with two keys cannot work. It also accepts any sound chain, so a client could send a reissued authority in place of the revoked one in the file |
| Link OpenSSL | Not built. It would match exactly, but adds a second TLS library for one check |
| Build the chains here, and give webpki one at a time | Chosen. webpki still checks signatures and name constraints, and x509-parser reads the rest |

**Where OpenSSL's choice depends on the order of a file, every choice must be sound.** That refuses a few clients that PostgreSQL admits, and the manual lists them.

**An expired list refuses its authority's clients.** 0.5.0 went on using it, which is kinder to an operator whose job for fetching lists has failed. But then nobody learns that revocations have stopped arriving, and PostgreSQL refuses.

**Unreadable files refuse every certificate**, where PostgreSQL keeps its old ones. PostgreSQL reads some files that we cannot, and the old lists would then admit whom the new one revokes.

The cases in `tests/known-bugs/cases/certificates.py` give the same verdicts on PostgreSQL 15 with OpenSSL 3.0. The nodes' own `ca.crt` is still read by rustls alone, so every certificate in it is an anchor.
