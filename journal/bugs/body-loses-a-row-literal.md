# A standard body lost each literal of a composite type

Status: mended

**Found by** a tester of the operator's tools. b6db65dc caused it, so no release has it.

**How it showed.** `RETURN '(0,USD)'::price` was stored as `'null'::price`, and each call got `22P02`. A dump of an older body loaded with no error, and lost the constant.

**Cause.** Such a literal was noted with a null for its value, since only its type was wanted. The text was then rewritten from that value.

**Fix.** It is noted with its value, and rewritten only if it holds a date or a time, with its quotes doubled. Views do the same now, so that such a time is not read anew in each reader's zone.

**Test.** `tests/sql/postgres/row_literals_in_definitions.slt`.
