# FX. A node could say which key would be barred when it was removed

Status: mended

**How it showed.** By reading [F10](f10-removed-key-still-worked.md)'s fix. Whoever had a node's key could join again and report another, or none. `node remove` then barred that one, and the true key went on working.

**Cause.** The map took the key from the node's own report.

**Fix.** A report has no key. The map's leader takes it from the TLS session in which the node asks to join, and no relay passes such a request on, so that nobody borrows a relay's key.

**Test.** `no_relay_passes_on_a_request_to_join`, in `rpc`; and F10's, which now passes only by the session's key.

**Cost.** A node's report has one field fewer.
