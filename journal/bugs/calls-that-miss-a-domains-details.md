# Some calls miss a domain's length, fields or casts

Status: open

**Found by** a tester of SQL. 0.4.0 has all but the last, which was not tried there. No fix has been tried.

| how it shows | likely cause | expected failure |
|---|---|---|
| `DISTINCT` in a user's aggregate over a `varchar(3)` domain counts `'abc  '` and `'abc'` as two | Inputs are compared before they are cut (`name_of` in `binder/src/routine/call.rs`) | `an_aggregate_tells_inputs_apart_as_values_of_its_domain` |
| Such an aggregate over `interval day` reads `'3'` as no time | The literal is read without the domain's fields | `an_aggregate_reads_a_literal_by_its_domains_fields` |
| After a dump and a load, `ON CONFLICT (f(column))` gets `42P10`, and queries miss that index, if the column and the parameter have one domain | The dump prints a cast to the domain, which the comparison keeps | `an_upsert_finds_an_index_that_was_made_from_its_own_definition` |
| `ADD CHECK … NOT VALID` gets `23514` if an index passes a column of the base type to a function of that domain | The rebuild checks the old values | none |
| An aggregate over a composite type gets `22P02` for `ROW(x, 1.005)` | not traced | none |
| An aggregate of 0.4.0 whose transition function is overloaded for a domain calls another overload after a dump | not traced | none |
| A dump does not load (`42804`) if an index's function omits an `anycompatible` argument whose default is a quoted literal | not traced | none |
