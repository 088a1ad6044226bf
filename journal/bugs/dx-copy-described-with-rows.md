# Dx. Describe of `COPY ... TO` gave columns

Status: mended

**How it showed.** A RowDescription, where PostgreSQL sends NoData.

**Cause.** The columns of its query were taken for its own.

**Fix.** It has none.

**Test.** `protocol::extended::a_copy_is_described_as_having_no_rows`.
