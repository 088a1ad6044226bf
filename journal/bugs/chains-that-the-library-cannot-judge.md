# Sound chains are refused where the library cannot judge them

Status: open

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (parts of access-1 and access-2).

**How it showed.** Clients are refused beneath a root with a P-521 or Ed448 key, and beneath a constraint on directory names. PostgreSQL admits them. So did 0.5.0 if the intermediate authority was in the file, since it then checked nothing above that.

**Cause.** ring has neither curve, and webpki refuses every chain with such a constraint.

**Fix.** None. Where the library cannot tell, the client is refused, and the manual names the case. A fix needs another library for signatures, and one that reads all of a constraint: x509-parser drops its minimum and maximum, which OpenSSL heeds.

**Test.** `certificates::a_chain_beneath_a_p521_root_logs_in` and `a_chain_that_keeps_a_constraint_on_directory_names_logs_in`, which are expected to fail.

**Cost.** Such clients need certificates beneath another root before the upgrade.
