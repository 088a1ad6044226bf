# Certificates from a revoked or expired authority log in

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-4, and a lead about key usage).

**How it showed.** A certificate logged in though its authority, which was in `client-ca.crt`, had expired or been revoked. So did one whose key usage forbade signing.

**Cause.** Every certificate in the file was a trust anchor, and webpki checks no anchor's dates, revocation or uses, and no certificate's key usage. We also took a second common name if the first was not readable.

**Fix.** `tls/src/sql_verifier` builds chains as OpenSSL does, up to a self-signed root, and checks every certificate in them. [The decision](../client-certificates-as-openssl-judges-them.md) has the options. The log's line for a wrong password has gained the certificate's name, which the manual promised.

**Test.** `certificates::a_certificate_logs_in_only_if_its_whole_chain_is_sound`, with the same verdicts on PostgreSQL 15, and `the_log_names_the_certificate_that_came_with_a_wrong_password`.

**Cost.** `client-ca.crt` must hold the root. Each signature in a chain is verified twice.
