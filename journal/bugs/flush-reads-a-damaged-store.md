# A flush reads a damaged store to place a marker

Status: mended

**Who found it.** A tester of access rules, on real processes (a lead, from reading).

**How it showed.** It was not seen on real processes. A flush that spanned many files read a key to place a marker, and a read that met the damage would have failed the flush.

**Cause.** `keep_in_level_zero` lacked the test for damage that the two other users of markers have.

**Fix.** It places no marker in a damaged store.

**Test.** `a_flush_into_a_damaged_store_places_no_marker`, in `disk/src/store/wide_files.rs`.

**Cost.** Until its repair, such a store may gain a wide file, which is cut afterwards.
