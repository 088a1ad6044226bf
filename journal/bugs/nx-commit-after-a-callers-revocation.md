# Work committed after the right to its call was revoked

Status: mended

**Found by.** A tester of privileges.

**How it showed.** A definer's `TRUNCATE`, `DROP` or `GRANT` committed after `REVOKE EXECUTE`. Its insert did so after its caller had lost the schema, or the view that called it. So did a write whose default or check had called a function that was then closed.

**Cause.** A commit judged only the permit of the statement that wrote, and `EXECUTE` on the routines that were on the stack at that moment.

**Fix.** All the permits of one client's statement are gathered, with every call that it makes. From its first write or definition, the commit rests on them all (`catalog_store/src/premises/statement.rs`).

**Cost.** Each statement keeps a short list. A routine's commit can be refused for a right that only a read beside its write needed.

**Test.** `./dev known-bugs definers`.
