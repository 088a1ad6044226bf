# Some calls miss a domain's length, fields or casts

Status: mended in 0.5.0

**Found by** a tester of SQL. 0.4.0 has all but the last, which was not tried there.

| how it shows | likely cause | expected failure at the time |
|---|---|---|
| `DISTINCT` in a user's aggregate over a `varchar(3)` domain counts `'abc  '` and `'abc'` as two | Inputs are compared before they are cut (`name_of` in `binder/src/routine/call.rs`) | `an_aggregate_tells_inputs_apart_as_values_of_its_domain` |
| Such an aggregate over `interval day` reads `'3'` as no time | The literal is read without the domain's fields | `an_aggregate_reads_a_literal_by_its_domains_fields` |
| After a dump and a load, `ON CONFLICT (f(column))` gets `42P10`, and queries miss that index, if the column and the parameter have one domain | The dump prints a cast to the domain, which the comparison keeps | `an_upsert_finds_an_index_that_was_made_from_its_own_definition` |
| `ADD CHECK … NOT VALID` gets `23514` if an index passes a column of the base type to a function of that domain | The rebuild checks the old values | none |
| An aggregate over a composite type gets `22P02` for `ROW(x, 1.005)` | not traced | none |
| An aggregate of 0.4.0 whose transition function is overloaded for a domain calls another overload after a dump | not traced | none |
| A dump does not load (`42804`) if an index's function omits an `anycompatible` argument whose default is a quoted literal | not traced | none |

**Fixes.**

- **Aggregates.** The binder converted the arguments, threw the result away, and imitated the conversion by casts in the syntax tree. That explains the first two rows and the fifth.
  Now `binder/src/routine/aggregate.rs` converts them by the code that any call uses. An `ORDER BY` that repeats an argument sorts by the converted value, as in PostgreSQL.
  Its test also found that a user's aggregate of an outer query, as in `SELECT (SELECT list(n)) FROM t`, got `42803`.
- **The transition function.** `CREATE AGGREGATE` took the overloads for a domain and for its base type to be equally exact. One that takes just the declared domains now wins.
  An old aggregate that changes overload after a dump does so on PostgreSQL too, if the overload came later.
- **`ON CONFLICT`.** An argument that has its parameter's domain already is printed with no further cast.
- **The quoted default** is printed with no type, as it was written.
- **`NOT VALID`.** A change of a domain's checks changes no entry, so it no longer rebuilds the index, unless one of its functions has an exception handler.
  The first attempt left the second cause of rebuilds in place, a change in what the function can reach. That rebuild failed with a mere warning, and the unique index then took a duplicate. The new test caught it.
  If a function's own body converts an old row to the domain, deleting that row gets `23514` until the check is dropped.

| option for `NOT VALID` | verdict |
|---|---|
| Leave unvalidated checks out of the index's expression | It would accept new rows that PostgreSQL refuses |
| Only skip the rebuild | An old row that breaks the check could never be deleted, since its entry is worked out again to remove it |
| **Skip the rebuild, and work out a stored row's entry without the checks if it fails with them** | Built: `Index::for_stored_row`. It costs nothing until an entry fails |

**Tests.** `aggregate_inputs.slt`, `deparse.slt` and `values_of_a_domain_already.slt` in `tests/sql/postgres`, and `an_upsert_finds_an_index_that_was_made_from_its_own_definition`.
