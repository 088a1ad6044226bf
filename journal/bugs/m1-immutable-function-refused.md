# M1. An immutable function failed from a few hundred rows

Status: mended

**Found by.** A tester of 0.4.0, who had not written the code.

**How it showed.** A statement that worked out many entries of an index got `0A000`, "not truly immutable". So did one row, if its function made many calls.

**Cause.** The call was polled once, and a wait was taken for a read. But tokio makes even a free lock wait after 128 steps. The simulator has no such budget.

**Fix.** `effort::block_on` really waits, by suspending the statement's stack. The debug build's check of templates had the same fault, and uses `effort::at_once`.
Each other future that is polled once is polled again later, or only looks whether a client has come or gone. See [the decision](../judged-plans.md).

**Test.** `work_that_cannot_await_outlasts_the_runtimes_budget_of_steps`, in `crates/platform/host/tests/host.rs`; `one_call_of_an_indexs_function_may_take_many_steps`, in `tests/known-bugs/cases/privileges.py`.

**Cost.** None.
