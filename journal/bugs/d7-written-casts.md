# D7. ALTER TYPE dropped a written cast from a default, a generated column or a CHECK

Status: mended

**How it showed.** Fees were no longer rounded, and a CHECK let in what it should refuse. A dump lost the same casts.

**Cause.** A definition is printed and bound again. A cast at the root of a default could not be told from the one that storing
implies, and widening an integer left no trace.

**Fix.** Definitions mark both with `Operation::Written`, in indexes too. The marks are removed wherever an expression is matched
with a query or sent to a shard.

**Test.** `tests/sql/postgres/retyping.slt`.

**Cost.** Stored catalogs can hold one more operation.
