# EX. `string_to_array`, `to_char` and the reading of JSON ran data nodes out of memory

Status: mended

**How it showed.** Sixteen sessions at once split a text of 16 MB into characters, and two data nodes in turn passed 2 GiB. So
did one under twelve calls of `to_char` with a picture of that size, and two under sixteen casts of such a text to `jsonb`.

**Cause.** A job's memory is looked at only as it spends effort (E6). These paid for all beforehand, and then listed their
pieces: from 130 MB to 900 MB, on each of 16 threads.

**Fix.** The pieces of a text are counted before they are listed. Those of a picture are paid for one by one, for `to_date` and
`to_timestamp` too, and so are the parts of a document. A job that holds over 32 MiB looks at the process in every slice, since
filling a list that has room allocates nothing.

**Test.** `greedy::text_with_too_many_pieces_is_refused_before_they_are_listed`,
`scan::tests::the_listing_of_a_documents_parts_can_be_stopped_once_it_has_begun` and
`greedy::what_nobody_counts_fails_its_statement_before_it_fills_the_coordinator`.
