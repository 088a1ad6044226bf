"""With any one node dead the rest serve, though one of them had lost its vote."""

import json

from rig import case, expect
from steps import answer, bank, until


def is_demoted(db, name):
    status = json.loads(db.command("status", "--json").stdout)
    groups = [status["oracle"], status["map"], *(shard["group"] for shard in status["shards"])]
    return all(name in group["demoted"] for group in groups if name in group["replicas"])


def lose_one_as_another_returns(db, away, dead):
    def commits():
        return until(lambda: answer(db, "UPDATE accounts SET balance = 1 RETURNING id", 20), 60)

    bank(db)
    with db.frozen(away):
        expect(until(lambda: is_demoted(db, away), 60), f"set-up: {away} kept its vote")
        expect(commits(), f"nothing committed with only {away} frozen")
        db.kill(dead)
    expect(commits(), f"nothing committed with only {dead} dead")


@case("hang", control=False, coordinators=1, seconds=240)
def two_data_nodes_serve_though_one_of_them_has_only_just_returned(db):
    """With no leader to promote it, the two reinstate the one that was away."""
    lose_one_as_another_returns(db, "data-1", "data-2")


@case("hang", control=False, coordinators=1, seconds=240)
def two_oracles_serve_though_one_of_them_has_only_just_returned(db):
    """The same holds among the oracles."""
    lose_one_as_another_returns(db, "oracle-1", "oracle-2")
