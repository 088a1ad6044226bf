# GX. A running routine stored a label that its enum no longer had

Status: mended

**How it showed.** A batch looped over rows and committed as it went, while another session renamed a label. Its later rows had the old name, so their dump did not load.

**Found by.** A tester of clients.

**Cause.** An enum's value carries its name, and a variable was handed unchanged to a statement of a later catalog.

**Fix.** A variable that crosses catalogs has its labels named anew, by rank, in arrays and rows too.

**Cost.** Setting a variable looks up each label in it.

**Test.** `tests/sql/postgres/bound_definitions.slt`.
