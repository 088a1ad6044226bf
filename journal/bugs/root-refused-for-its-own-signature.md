# A root is not trusted if its signature on itself has an unusual algorithm

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-1).

**How it showed.** Every client of a root that had signed itself with ECDSA and SHA-512, MD5 or a long PSS salt was refused. 0.5.0 and PostgreSQL admit them.

**Cause.** The new verifier checked the root's own signature, with a library that lacks those algorithms. OpenSSL does not check it.

**Fix.** A root must name itself as its issuer, and its signature must be of a kind that its key can make, as in OpenSSL. A link that the library cannot verify is [still refused](chains-that-the-library-cannot-judge.md).

**Test.** `certificates::a_root_is_trusted_whatever_algorithm_it_signed_itself_with`.

**Cost.** None.
