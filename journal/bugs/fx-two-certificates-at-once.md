# Fx. A founding oracle could fail to save its certificate, and stop

Status: mended

**How it showed.** By reading, after `init` had once given up on a very busy machine, in some 500 foundings. That run's logs were not kept, so this may not have been its cause.

**Cause.** An oracle applies to the others while it waits for `init`. Once it has saved the authority it asks only for a certificate, which they grant. Two threads then
replaced `node.crt` through a draft of one name, and either could find that gone.

**Fix.** A process replaces one file of credentials at a time (`tls/src/files.rs`). Both certificates are for the same key, so either will do.

**Test.** `files::tests::two_threads_may_replace_one_file_at_once`, in `tls`.
