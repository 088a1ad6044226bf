# A coordinator with no oracle held a row for 2 s for each transaction in its queue

Status: mended

**Found by** the simulator.

**How it showed.** A writer of every row took 2.1 s, where the story allows 2.

**Cause.** The wait for a ticket or a timestamp began afresh for each transaction, however long the oracle had been lost. Two guesses were wrong: a deadlock, and a shard that asks the old primary first. Resting the load made the story pass, but would have loosened it.

**Fix.** The 2 s count from the first unanswered call (counting from its failure was too late), and each transaction waits at least 400 ms. It was modelled only afterwards (`testing/model/src/lost_oracle.rs`), and not timed or tried by a tester.

**Test.** `a_primary_is_frozen_replaced_and_woken_with_clients_on_both_sides`, unchanged. `a_queue_whose_coordinator_has_no_oracle_holds_its_row_for_one_failover` catches the planted `wait-afresh-for-a-lost-oracle`.
