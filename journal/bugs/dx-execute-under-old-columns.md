# DX. An `EXECUTE` that a driver had prepared gave new rows under the old columns

Status: mended

**How it showed.** psycopg ran `EXECUTE q` until it prepared that text. After `DEALLOCATE q; PREPARE q AS SELECT 42::bigint`, it read the answer as the old `float8`: 2.08e-322.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** The columns of an `EXECUTE` were copied at its Parse, and never looked at again.

**Fix.** As in PostgreSQL, they are looked up at each Bind (`sql/src/session/statements.rs`). If they change between that and the run, it gets `0A000`.

**Test.** `extended::a_prepared_execute_has_the_columns_of_what_its_name_means_when_it_is_bound` and `unlike_postgres::an_execute_whose_name_is_given_other_columns_after_its_bind_is_refused`.
