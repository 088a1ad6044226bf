# EX. Some statements held a coordinator's thread for up to 2.6 s in one step

Status: mended

**How it showed.** `ledgerline drill hostile` counted long waits even where no wide row was written. On a busy machine those say little, so
each serving thread's processor time was sampled between two polls of its sockets, under the drill and under some statements written by hand.

**Cause.** These steps had no pause in them.

| the step | the longest seen |
|---|---|
| `aclexplode` of a million grants, or `has_table_privilege` with two million words | 2,600 and 340 ms |
| `DROP ROLE` of 4,000 roles, which went through all of its locks once for each | 2,600 ms |
| `current_setting` of a name of 16 MB, for a whole batch of rows | 2,500 ms |
| the information schema, for a role in 4,000 groups, which were searched in quadratic time | 980 ms |
| naming two million OIDs, in a cast of an array or in `oidvectortypes` | 600 ms |
| encoding a range of keys whose ends took megabytes, a byte at a time, for each shard | 480 ms |
| gathering an array of a million elements for a scan, before anything was charged for it | 460 ms |
| moving the text of one row, of hundreds of megabytes, to a larger buffer | 410 ms |
| making a key of a `jsonb` with a million elements | 280 ms |

`aclexplode` also gave no rows at all if they would not fit in one array.

**Fix.** Every service is charged for its operands. The lists pause at each item, and `aclexplode` fails with `54000` past 524,288 rows. Both searches of roles are no longer quadratic.
The ends of a range are cut short at 32 KiB, which changes no comparison with a stored key (`value/src/key/mod.rs`). A long array goes to another
thread before its parts are gathered. A row's text is copied a megabyte at a time (`value/src/wire/mod.rs`).

**Test.** `heavy::long_lists_of_privileges_heed_a_timeout_and_are_never_cut_short`, `heavy::a_range_whose_end_is_longer_than_any_key_is_sent_short_and_finds_the_same_rows`,
`heavy::the_text_of_a_huge_row_is_written_and_moved_a_slice_at_a_time`, `heavy::names_that_are_long_or_many_heed_a_timeout`, `rare::tests::a_long_array_is_given_up_before_its_parts_are_gathered`,
`heavy::finding_the_groups_of_a_role_that_has_thousands_heeds_a_timeout`, `heavy::dropping_twice_as_many_roles_takes_about_twice_the_effort` and
`heavy::making_the_key_of_a_long_document_is_paid_for_part_by_part`. They count effort, so they see only work that is charged for.
