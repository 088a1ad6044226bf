# A text argument called the overload for `refcursor`

Status: mended

**Found by** a tester of public reports and outside suites (users-3).

**How it showed.** `f('a'::text)` called `f(refcursor)` and not `f(varchar)`. Beside `f(text)`, every call got `42725`.

**Cause.** A `refcursor` is passed as text, and calls were matched so too.

**Fix.** Variables and results of that type are told from text when an overload is chosen. The others are tried only if none agrees, so a name in text still reaches a lone `f(refcursor)`.

**Cost.** None.

**Test.** `tests/sql/postgres/inlined_arguments.slt`.
