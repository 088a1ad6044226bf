# DX. libpq 17 reported every cancel over TLS as failed

Status: mended

**How it showed.** psycopg's `cancel_safe` raised "unexpected eof while reading", though the statement was cancelled.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** libpq takes an orderly end of the connection for the answer. Ledgerline never sent TLS's `close_notify`.

**Fix.** A coordinator sends it when it ends a client's connection (`postgres/src/startup.rs`, `tls/src/stream.rs`).

**Test.** `startup::a_cancel_over_tls_is_answered_by_an_orderly_close`.
