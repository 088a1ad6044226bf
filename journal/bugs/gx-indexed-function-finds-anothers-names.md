# A function in a generated column found another schema's names

Status: mended

**Found by.** A tester of clients.

**How it showed.** In `util.same(total(amount))`, `public.total` called `util.fee` in place of `public.fee`. 1100 was stored for 101, and an index hid the row.

**Cause.** One search path was made of the schemas of all the expression's functions.

**Fix.** Each call in the expression has a session of its own, with its own schema and then `public`.

**Test.** `a_functions_body_is_not_shadowed_by_the_schema_of_another_in_its_expression`, in `tests/known-bugs/cases/privileges.py`.

**Cost.** An expression of several calls makes several sessions for each row. What 0.4.0 stored by such an expression must be worked out again.
