# FX. A role's success could clear the count of failed logins of an address

Status: mended

**How it showed.** By reading, in a search for tests that fail by chance. The throttle's own tests would have failed about once in 5,000 runs.

**Cause.** Failures are counted in buckets, by a keyed hash, and addresses and roles shared them. Where a role's bucket was also that of its address, each failure counted twice, and a right password cleared both counts.

**Fix.** Addresses have half of the buckets, and roles the other half (`postgres/src/authentication/throttle.rs`).

**Test.** `no_roles_success_clears_the_count_of_its_address`.
