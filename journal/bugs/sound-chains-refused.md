# A renewed key, or a root with no basic constraints, gets its clients refused

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-2).

**How it showed.** Clients were refused beneath an authority's certificate for its own next key under `pathlen:0`, and beneath a root that has only `keyUsage=keyCertSign`. So were some whose names are in T61String. 0.5.0 and PostgreSQL admit them.

**Cause.** The new verifier counted self-issued certificates in a path's length, and demanded basic constraints of a root. It also took all names that are not in Unicode for the same name.

**Fix.** The first two follow OpenSSL, and a name that is not in Unicode matches only its own bytes. Constraints on directory names are [still refused](chains-that-the-library-cannot-judge.md).

**Test.** `certificates::a_renewed_key_does_not_lengthen_a_path_and_a_key_usage_makes_a_root_an_authority`.

**Cost.** None.
