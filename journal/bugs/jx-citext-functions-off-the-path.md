# The functions of citext are found off the search path

Status: open

**Found by.** The author of the fixes for dumps, by reading. It was then seen on the real program.

**How it showed.** With `citext` in a schema that is not on the path, `strpos` and `replace` of two `citext` values still ignore case. PostgreSQL then calls those of `text`, which heed it.

**Cause.** These functions are built in, and are chosen by their arguments' types alone.

**What was tried.** No fix.

**Test.** `./dev known-bugs the_functions_of_citext`.

**For users.** Cast the arguments to `text` where case must count.
