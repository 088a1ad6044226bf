# An upsert finds no partial index if its predicate has a parameter

Status: mended

**Found by** a tester of connectors, with SQLAlchemy's own tests on psycopg 3. 0.4.0 has it too.

**How it shows.** `ON CONFLICT (id) WHERE state = $1` gets `42P10`, though `$1` is the index's constant. PostgreSQL runs it, as long as it plans with the parameter's value.

**Cause.** The arbiter is chosen when the statement is bound (`binder/src/write/conflict.rs`), before any parameter has a value.

**Fix.** An index whose keys suit, and whose predicate the `WHERE` might repeat, is a provisional arbiter. Each run compares the two with its own parameters, and gets `42P10` if no arbiter is left.
One check before the run would not do: two partial indexes may have the same keys, and the one that is not meant must refuse its duplicate. PostgreSQL fails once it tries a generic plan, and this does not.

**Test.** `tests/sql/postgres/upsert_parameters.slt`, and `an_upsert_finds_a_partial_index_by_a_parameter`.
