# E1. An UPDATE with a `jsonb[]` parameter of 50 KB killed its coordinator

Status: mended

**How it showed.** The coordinator panicked with "RefCell already borrowed" while others were using it.

**Cause.** Encoding the request printed each `jsonb`, which can suspend the statement, while the link's outbox was borrowed. The
next task to use the link panicked. Neither the compiler nor a lint sees such a pause.

**Fix.** What a coordinator's tasks share is now in a `SharedCell`, which counts its thread's borrows. While there is one, no
statement is suspended or unwound by a cancel, so no frame is left half written either. Documents in arrays are also no longer
printed for the journey (E12).

**Test.** `heavy::an_array_of_large_documents_is_sent_while_others_use_the_same_link`, and for the class
`host::work_is_never_suspended_under_the_borrow_of_a_shared_cell`.

**Cost.** One thread-local addition and subtraction for each borrow.
