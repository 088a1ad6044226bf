# F11. A node's key got a certificate for any host

Status: mended

**How it showed.** With a data node's key and no token, `--host-names db.bank.example` got a certificate that clients with
`sslmode=verify-full` believed.

**Cause.** An oracle certified whatever name, hosts and key a renewal asked for.

**Fix.** A renewal is for the name, hosts and key of the certificate that was shown. A node that lacks a host uses its token as it
starts, and warns if it has none.

**Test.** `security::renewal::a_renewal_keeps_its_names_and_only_a_token_adds_one`.

**Cost.** To add a host's name, or to move a coordinator to another address that clients verify, takes a token.
