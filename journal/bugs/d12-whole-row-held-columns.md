# D12. DROP COLUMN CASCADE dropped a view that read only the whole row

Status: mended

**How it showed.** The view went with just a notice. Without CASCADE the drop was refused.

**Cause.** A whole row noted every column as read.

**Fix.** A relation's whole row depends on no column. A field that is taken from it does, and is found at its present place.

**Test.** `tests/sql/postgres/view_meanings.slt`.
