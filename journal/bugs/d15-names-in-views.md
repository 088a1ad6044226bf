# D15. A view changed its meaning when a label was renamed, or a namesake was made

Status: mended

**How it showed.** It failed, showed other rows, or drew from another sequence.

**Cause.** A view is kept as text. Only the relations in FROM were kept by identity, and a rename looked only for the label in
quotes of its own.

**Fix.** A view keeps what each type's name, and each literal that needs the catalog, meant when it was made
(`bind/src/query/wording.rs`). Renaming a label respells the literals that hold it. That is refused only if the view also reads
the same text as something else.

**Test.** `tests/sql/postgres/view_meanings.slt`.

**Cost.** A stored view has two more fields.
