# L1. A generated column read a superuser's verifier

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** A role that could create a table and a function read `pg_authid`. It also called functions on which it had no `EXECUTE`, and had its own
run as the owner of another in the same expression. Reading showed the same of a function that another's body calls.

**Cause.** The statements of such a function took a short way past `begin`, where permits are judged. One session served the whole expression.
Only users' relations were refused there.

**Fix.** A run is made only from a `Permitted`, which only judging makes. System relations are refused, and each call has its own owner's rights.
A write's permit needs `EXECUTE` on what its table computes, and so do a foreign key's action, a new index and a rewrite. See [the decision](../judged-plans.md).

**Test.** `tests/known-bugs/cases/ways_to_run.py`; the cases about generated columns in `tests/known-bugs/cases/privileges.py`.

**Cost.** A role that wrote to such a table without `EXECUTE` now needs a grant.
