# An addition was sent with a wrong balance, or stuck its slot

Status: mended

**Found by** a tester of change feeds. Change logs brought it in, so no release has it.

**How it showed.** A transaction wrote a row, added its table to a publication, and added to the row's reservable column.

**Cause.** An addition is logged by key, and the decoder finds its old row by replaying earlier records. The earlier write had none, or had one that this feed passed over.

**Fix.** Additions are logged by key only until their transaction changes any definition. Until then a feed replays all of a table's writes or none (`engine/src/execute/change_log/mod.rs`).

**Cost.** Later additions to published tables lock their rows.

**Test.** `an_addition_after_publishing…` in `tests/known-bugs/cases/feeds.py`.
