# M4. asyncpg cannot read a composite that has a field of a domain

Status: open

**Found by** a tester of drivers.

**How it shows.** `OutdatedSchemaCacheError`, every time.

**Cause.** A binary row labels such a field with its base type, while `pg_attribute` has the domain.

**Fix.** None has been tried yet. A row's fields must carry their domains to the wire, and those of arrays too.

**Test.** The case `a_binary_row_names_the_types_that_the_catalog_gives_its_fields` is expected to fail.
