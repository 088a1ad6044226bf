# The functions of citext are found off the search path

Status: mended

**Found by.** The author of the fixes for dumps, by reading. It was then seen on the real program.

**How it showed.** With `citext` in a schema that is not on the path, `strpos` and `replace` of two `citext` values still ignore case. PostgreSQL then calls those of `text`, which heed it.

**Cause.** These functions are built in, and are chosen by their arguments' types alone.

**Fix.** Off the path, or after `pg_catalog.`, such a call takes its arguments as text. A view or a standard body records that.

**Cost.** A view or a standard body that was made below cluster version 7 keeps ignoring case.

**Test.** `./dev known-bugs the_functions_of_citext`; `./dev compat dumps`.
