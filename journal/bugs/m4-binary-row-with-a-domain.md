# M4. asyncpg cannot read a composite that has a field of a domain

Status: mended

**Found by** a tester of drivers.

**How it showed.** `OutdatedSchemaCacheError`, every time.

**Cause.** A binary row labels such a field with its base type, while `pg_attribute` has the domain.

**Fix.** Once a value is written and in the client's encoding, its fields are given their declared types from the statement's catalog. Carrying domains in values would have changed stored rows.

**Test.** The case `a_binary_row_names_the_types_that_the_catalog_gives_its_fields`.
