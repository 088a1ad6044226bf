# EX. A crowd that scanned wide rows ran data nodes out of memory, and held up its coordinator

Status: mended

**How it showed.** 200 scans of rows of 15 MB took a data node past 2 GiB. Other clients of their coordinator waited for seconds, as
they did beside 200 inserts of such rows.

**Cause.** The threads that read pages made them faster than the node's thread could send them, and nothing bounded those in between.
Passing a wide row cost no effort, so it was done among the audits. A link carried wide replies back to back, and the coordinator read
and decoded as many as had come in one turn. Large writes all went onto the link at once, ahead of small ones.

**Fix.** A node reads or holds at most four wide pages at once, and sends each in a turn of its own (`shard/src/verbs/scan.rs`).
Pages that take seconds have four places of their own: while they shared the others', six slow scans held up a read of another table's wide row for 4.6 s.
A row of over 64 KiB is paid for by the byte. A link gives up the turn after each wide frame that it reads, and rests after a wide reply if
more are waiting. A write of over 64 KiB waits until its link has under 1 MiB to send.
The node now stays under 700 MiB. At a load average of 85, the longest wait fell from 5 s to about 1 s, as the coordinator still [copies each row whole](ex-wide-rows-in-the-log.md).

**Test.** `greedy::a_crowd_that_scans_wide_rows_stays_within_the_data_nodes_memory` and `heavy::a_wide_row_is_read_while_costly_scans_of_another_go_on`.

**Cost.** Wide replies that queue on one link take up to three times as long. A page that proves wide is begun again.
