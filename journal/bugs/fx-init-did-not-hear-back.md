# Fx. `init` waited in vain for an oracle that had failed to keep its grant

Status: mended

**How it showed.** A founding oracle could not save its certificate at the first try. It went on waiting for `init`, which waited for it to serve, until
`--wait` ran out: a day, if `init` had just made the token. A lost connection, or a restart of the oracle at that moment, did the same. The other oracles
could not help, since they give a plain token no authority.

**Cause.** `init` took a grant for delivered once it had sent it.

**Fix.** The oracle says when the grant is on its disk, and `init` comes back until it has heard that, or is shown the certificate (`tls/src/enrolment.rs`).

**Test.** `security::joining::init_comes_back_to_an_oracle_that_could_not_keep_its_grant`.

**Cost.** Two more bytes in that exchange, and no new number for the protocol. An earlier `init` ignores them, and an earlier oracle, which sends none, is visited once more.
