# EX. Filling an array in a loop took time in the square of its length

Status: mended for lists of plain values

**How it showed.** A PL/pgSQL loop of `a := a || i`, `a := array_append(a, i)` or `a[i] := i` took 40 ms for 2,000 elements and 600 ms for 8,000. It paused, so it held nobody else up.

**Found by.** A tester of routines, as a lead.

**Cause.** Each step copied the whole array, and measured it again.

**Fix.** If nothing else has a variable's array, those three forms change it in place, as PostgreSQL does (`Array::store_in_place`). 8,000 elements now take 11 to 22 ms, in a debug build.

These still copy: arrays of rows, of domains or of several dimensions, and any whose elements depend on the catalog; and `||`, if its element calls a routine or runs a query, or if the variable's type has a modifier. `a[i] := ...` serves for the last two.

**Test.** `stalls::filling_an_array_twice_as_long_takes_about_twice_the_effort`. `tests/sql/postgres/arrays_in_loops.slt` checks that no copy shows the change, and that no check is skipped.

**Cost.** Any other assignment to an array variable looks its plan up twice.
