# Dx. `{5}` copied into an `interval hour[]` stored zero

Status: mended

**How it showed.** `COPY` read each element as seconds, and then cut it to hours. `json_to_record` did the same. PostgreSQL stores five hours.

**Cause.** Only a single interval was read with its column's modifier. See [D21](d21-bare-number-as-interval.md).

**Fix.** The elements of an array are too, as in `ARRAY['5']::interval hour[]`. A literal array is still read without it, as in PostgreSQL.

**Test.** `copy::tests::a_bare_number_in_an_array_counts_the_last_field_of_its_interval`, and `tests/sql/postgres/readings.slt`.
