# CX. After a migration, JDBC and asyncpg failed a statement for the rest of the connection's life

Status: mended

**How it showed.** After `ADD COLUMN`, all of the next 100 runs of a prepared `SELECT *` got `0A000`. On PostgreSQL at most one does.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** Those drivers know "cached plan must not change result type" by the error's field that names PostgreSQL's function, and only then prepare the statement again. That field was never sent.

**Fix.** That one error has it (`value/src/error.rs`).

**Test.** `protocol::extended::the_error_of_a_changed_result_has_the_field_by_which_drivers_know_it`.
