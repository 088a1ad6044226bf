# A conditional helper in SQL evaluated both of its branches

Status: mended

**Found by** a tester of public reports and outside suites (users-2).

**How it showed.** `choose(true, pay('card'), pay('bank'))` paid twice, and `choose(n > 0, t / n, 0)` got `22012`.

**Cause.** The inliner left out polymorphic functions, volatile wrappers, results that need converting, and any argument with a call or a subquery.

**Fix.** It follows the rules of PostgreSQL's `inline_function`. Uses of an argument are counted in the text, and one that the binder copies is shared. Calls in stored expressions are still not inlined, which is a known issue.

**Cost.** A `STRICT` function whose body is not strict stays a call, as in PostgreSQL. A sum of 50,000 such calls took 245 ms, against 27.

**Test.** `tests/sql/postgres/inlined_arguments.slt`.
