# A consumer that stopped reading hung its coordinator's longer statements

Status: mended

**Found by** a tester of connectors. 0.4.0 has it too.

**How it showed.** Debezium restarted with a backlog, stopped reading while it asked for metadata on a second connection, and waited for good. So did every other statement of that thread that took more than one slice.

**Cause.** `Host::give_way` stood in a fair queue. A feed's decoder is polled only while its next chunk is wanted, so it was left at the head of that queue while its socket was full.

**Fix.** A task of its own now stands in the queue, so no unpolled future can block it. And the decoder is polled during a flush, until it has no room for its output, so that it rests holding nothing else either.

**Test.** `a_future_that_is_left_as_it_gives_way_holds_up_no_other`, and the case `a_consumer_that_pauses_holds_up_no_long_statement`.

**Cost.** One small task for each slice of a long statement.
