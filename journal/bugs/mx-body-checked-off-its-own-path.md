# A quoted body was checked without its routine's SET search_path

Status: mended

**Found by.** The author of a test of dumps.

**How it showed.** `CREATE FUNCTION .. SET search_path = util AS 'SELECT tidy($1)'` got `42883`. PostgreSQL accepts it.

**Cause.** The check looked names up on the session's path.

**Fix.** It uses the routine's own, as its calls will.

**Cost.** A body that only the session's path could serve is now refused when it is made, and not at its first call.

**Test.** `./dev known-bugs a_dump_loads_though_the_function_of_an_index`.
