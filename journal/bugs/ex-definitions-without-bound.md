# EX. Definitions could fill every coordinator for good

Status: mended

**How it showed.** 300 copies of a table with a long `CHECK` took a coordinator to 1.4 GiB, where it stayed, and other clients got
`53200`. Smaller definitions could go on from there without end.

**Cause.** Each definition was bounded, but not their sum, and every coordinator holds them all.

**Fix.** A statement that would take a database's definitions past 304 MiB, for the default `--memory`, fails with `54000`. Dropping and
shrinking are never refused (`sql/src/catalog/weight.rs`). What an open transaction has defined also counts as
its growth when the process is short of memory. Each database has its own bound.

**Test.** `heavy::definitions_cannot_fill_the_coordinators_and_can_always_be_dropped`.
