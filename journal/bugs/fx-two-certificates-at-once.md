# Fx. A founding oracle could fail to save its certificate, and stop

Status: mended

**How it showed.** About one founding in 400 on a very busy machine. An oracle logged `enrolled`, and ended with `cannot use certs/superuser.scram: No such file or directory`.
`init` then gave up waiting for it.

**Cause.** An oracle applies to the others while it waits for `init`. Once it has saved the authority it asks only for a certificate, which they grant. Two threads then
replaced one file through a draft of one name, and either could find that gone. With an oracle's token, which both honour, each thread could also make a key of its own,
and leave a certificate beside the wrong one.

**Fix.** A process replaces one file of credentials at a time (`tls/src/files.rs`), and one thread at a time looks for its key (`tls/src/enrolment.rs`).
So both certificates are for the same key, and either will do.

**Test.** `two_threads_may_replace_one_file_at_once` and `two_first_applications_at_once_are_for_one_key`, in `tls`.
