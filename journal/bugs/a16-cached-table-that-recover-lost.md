# A16. A coordinator kept a table that `recover` had lost, and the rows that it committed there vanished

Status: mended

**How it showed.** The catalog's shard lost a `CREATE TABLE`. It was run again through another coordinator, and the first went on writing to the lost table.

**Cause.** Recovering a shard started no epoch, so cached catalogs stood. And a cache is brought up to date by a count of changes, which had gone
back and then come to the same number again.

**Fix.** `recover` has the oracle start an epoch before any shard goes on, so there is no moment in which the old cache meets the recovered shard.
Each entry of the catalog's news bears the transaction that made it, and a cache that does not find its own last entry there lists the catalog whole.
An epoch now leaps to the present timestamp, which passes any earlier leap that a last oracle has missed.

**Test.** `lost_definitions::a_coordinator_forgets_a_definition_that_was_lost`, with the planted bugs `salvage-within-an-epoch` and `go-by-the-count-of-the-news`.

**Cost.** A shard is not recovered until the oracle has a primary, or is being recovered too. A new request, `LeapCatalog`, and new encodings of the
oracle's log and of the news.
