# A certificate that the later of two lists revokes logs in

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-3).

**How it showed.** An authority's new list was appended to `client-ca.crl`, and the certificate that it revoked still logged in. Sound certificates were refused once an authority had a second key.

**Cause.** webpki reads only the first list that has the issuer's name, and we let it admit a certificate that no list covered. A list that it could not parse, or an unfit `node.crt`, left the old lists in force.

**Fix.** `tls/src/sql_verifier/revocation.rs` matches lists by the key that signed them. Any of them can revoke, and one must be current and cover the certificate. While the files cannot be read, every certificate is refused. [The decision](../client-certificates-as-openssl-judges-them.md) has the options.

**Test.** `certificates::a_certificate_logs_in_only_if_a_current_list_covers_it_and_none_names_it` tries nine arrangements, with the same verdicts on PostgreSQL 15. `no_certificate_logs_in_while_the_lists_cannot_be_read` covers unfit files.

**Cost.** A list that has expired, or is missing, shuts out its authority's clients, as in PostgreSQL. 0.5.0 promised to go on using an expired list.
