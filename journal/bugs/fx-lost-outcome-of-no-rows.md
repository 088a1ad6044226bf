# FX. After a split, a healthy shard asked for a forced recovery

Status: mended

**How it showed.** The drill killed a data node during a split, with `--retention 1s`, on an overloaded machine. From then on `status` said that a transaction's outcome was lost, and advised `recover`. The books agreed.

**Cause.** Found by reading, since the logs were gone. A split hands a prepared transaction to both halves, though one may get none of its rows. Only rows keep a decision at the oracle.
So that half could find the decision forgotten, and took this for two lost disks. It also stopped resolving, which held back old versions and every feed.

**Fix.** A forgotten transaction that has logged nothing at a shard is dropped there.

**Test.** `a_parent_that_has_given_all_of_a_transactions_rows_away_needs_no_outcome_for_it`, which fails without the fix.
