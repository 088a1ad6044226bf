# A stored subscript of `jsonb` is shown as a path

Status: open

**Found by** a tester of connectors, with Alembic's own tests. 0.4.0 has it too.

**How it shows.** `pg_get_indexdef` shows an index on `j['k']` as `j #> ARRAY['k'::text]`. The results are the same, but a tool that compares texts proposes to make the index again.

**Cause.** The binder turns the subscript into that operator (`binder/src/composite.rs`), and stores no trace of how it was written.

**Fix.** None has been tried. Showing each such path as a subscript would only move the difference to those who wrote `#>`.

**Test.** `an_index_on_a_subscript_of_jsonb_is_shown_as_one` is expected to fail.
