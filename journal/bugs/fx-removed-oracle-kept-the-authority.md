# FX. A removed oracle's folder still held the authority's key

Status: mended

**How it showed.** After `node remove`, the machine kept `authority.pem`, with which anyone could make an operator's certificate for twenty years.

**Cause.** Nothing deleted it.

**Fix.** An oracle deletes the file when it hears that it has been removed, whether it is running or is started again. One that never runs again cannot, and nothing can take back a copy of a
signing key that someone has already read. For those, the remedy is still to [replace the authority](../../docs/operating/security.md#replacing-the-authority).

**Test.** `security::joining::an_oracle_that_is_removed_deletes_its_copy_of_the_authority`.
