# J1. A `record`, `RETURN QUERY` and a polymorphic result forgot scales and domains

Status: mended

**Who found it.** A tester of queries.

**How it showed.** The last of three instalments of 100 was 33.33, since the others had not been rounded. An overdraft passed a domain that forbids it.

**Cause.** A record's fields, and the template that tells a polymorphic call its types, held bare types. `RETURN QUERY` compared those, and converted nothing. A column definition list had the same fault.

**Fix.** A `record` variable keeps its fields' modifiers in its type, which is part of the key of its statements' plans. A call carries modifiers after its template (`binder/src/routine/template.rs`). `RETURN QUERY` converts each column whose modifier is not its result's, where PostgreSQL refuses it.
Modifiers were not put in `types::Field`, since that is stored and sent.

**Cost.** A conversion for each such assignment. In a default, a check, an index or a generated column a call carries domains only if it was defined at cluster version 7, so that all nodes agree on its value.

**Test.** `tests/sql/postgres/routine_modifiers.slt`, `tests/sql/ledgerline/returned_rows.slt`, and `tests/known-bugs/cases/values.py`.
