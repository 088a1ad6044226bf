"""Timestamps that serve as times of day and as transactions' ids."""

import contextlib
import re
import subprocess
import time
from datetime import datetime

from rig import case, expect
from steps import another_cluster, crash_the_primary_oracle, insist, must, sql

POLL = "SELECT writer::text, id FROM outbox WHERE (writer, id) > ('{}', {}) AND writer < pg_snapshot_xmin(pg_current_snapshot()) ORDER BY writer, id"


@case("lost", control=False, coordinators=1)
def an_outbox_that_is_restored_from_a_backup_is_polled_on_without_a_gap(db):
    """`recover` puts the old cluster's timestamps a minute ahead. journal/bugs/record-2-a-restore-hid-new-rows-from-a-poller.md."""
    db.session()("CREATE TABLE outbox (id bigserial PRIMARY KEY, writer xid8 NOT NULL DEFAULT pg_current_xact_id())")
    db.kill("oracle-1", "oracle-2")
    time.sleep(2)
    must(db.command("recover", "--yes"))
    [place] = insist(db, "INSERT INTO outbox DEFAULT VALUES RETURNING writer::text, id")
    backup = db.folder.parent / "backup"
    must(db.command("backup", "--to", backup))
    with another_cluster(db) as new:
        must(new.command("restore", "--from", backup))
        polled = sql(new, "INSERT INTO outbox DEFAULT VALUES", POLL.format(*place))
        expect(len(polled) == 1, f"the poller is at {place}, and is given {polled}")


@case("promise", control=False, data_nodes=5, coordinators=1)
def recover_keeps_every_commit_from_before_the_time_that_it_gives_though_the_oracle_has_failed_over(db):
    """All processes share one clock. journal/bugs/carried-2-recover-named-a-time-that-was-too-late.md."""
    insist(db, "CREATE TABLE payments (id int PRIMARY KEY)")
    crash_the_primary_oracle(db, 4)
    acknowledged = {}
    for number in range(40):
        if number == 10:
            db.kill("data-3")
        insist(db, f"INSERT INTO payments VALUES ({number}) ON CONFLICT DO NOTHING")
        acknowledged[number] = time.time()
        time.sleep(0.1)
    db.kill("data-4", "data-5")
    with contextlib.suppress(subprocess.TimeoutExpired):
        db.command("local", "restart", "data-3", timeout=4)
    [printed] = re.findall(r"the cluster is as it was at (\S+Z)", must(db.command("recover", "--yes")))
    moment = datetime.fromisoformat(printed).timestamp()
    kept = {number for (number,) in insist(db, "SELECT id FROM payments")}
    early = [moment - at for number, at in acknowledged.items() if number not in kept and at < moment]
    expect(not early, f"{len(early)} discarded commits were acknowledged before the time given, by up to {max(early, default=0):.1f} s")
