"""What `status` tells an operator who is about to force a recovery."""

from rig import case, expect
from steps import bank, insist, missed_by, said, until


@case("promise", control=False)
def status_calls_no_copy_whole_that_lacks_recorded_commits(db):
    bank(db)
    with missed_by(db, "data-3", lost=["data-1", "data-2"]):
        for _ in range(50):
            insist(db, "UPDATE accounts SET balance = balance + 1")
    until(lambda: "lacks commits" in said(db.command("status")), 20, pause=1)
    words = said(db.command("status"))
    expect("whole copy" not in words and "lacks commits" in words, f"it lacks 50 commits, and status says: {words[-130:]}")
