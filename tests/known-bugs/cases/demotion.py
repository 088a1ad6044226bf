"""A group serves while most of its copies are sound."""

import json
import os
import signal
import subprocess
import time

from rig import case, expect
from steps import answer, bank, launcher, until


def second_loss(db, first, second, asks):
    """Whether the cluster commits with only `second` dead, which died just after `first` had come back from 7 s away."""
    bank(db)
    with launcher(db) as launch:
        db.kill(first)
        time.sleep(7)
        launch(first)
        if asks:
            expect(until(lambda: db.command("node", "may-stop", second).returncode == 0, 20, 0), "set-up: may-stop never agreed")
        else:
            time.sleep(0.3)
        db.kill(second)
        return until(lambda: answer(db, "UPDATE accounts SET balance = 1 RETURNING id"), 15)


def commits(db, seconds):
    return until(lambda: answer(db, "UPDATE accounts SET balance = balance + 1 RETURNING id"), seconds, 0.3)


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def status(db):
    return json.loads(db.command("status", "--json").stdout or "{}")


def expect_service_on_a_word(db, dead):
    """Only `dead` is gone, and no disk is old, so `vouch` is truthful. A cluster that serves without it passes."""
    time.sleep(3)
    done = db.command("vouch", "--all")
    expect(commits(db, 5), f"nothing commits with only {dead} dead, and `vouch --all` said: {said(done)}")


def returner_gets_ahead(db, dead, survivor, returner, away=8, late=0):
    bank(db)
    with launcher(db) as launch:
        with db.frozen(returner):
            time.sleep(away)
            os.kill(db.pids.pop(survivor), signal.SIGKILL)
            time.sleep(late)
        time.sleep(1.5)
        db.kill(dead)
        launch(survivor)
        expect_service_on_a_word(db, dead)


def power_cut_after_a_move(db, moves=True, away=8):
    # Over a MiB, and then ten quiet seconds, make each node flush its store, as any that holds real data has done.
    bank(db)("CREATE TABLE notes AS SELECT g AS id, repeat(md5(g::text), 30) AS note FROM generate_series(1, 5000) g")
    time.sleep(12)
    if moves:
        db.command("local", "add", "--role", "data")
        db.start()
        expect(db.command("node", "drain", "data-1").returncode == 0, "set-up: the drain failed")
    dead = "data-4" if moves else "data-1"
    with launcher(db) as launch:
        db.kill("data-3")
        time.sleep(away)
        expect(commits(db, 3), "set-up: nothing committed with one node dead")
        db.kill("data-2", dead)
        launch("data-2", "data-3")
        expect_service_on_a_word(db, dead)


def link_then_node(db, cut_for):
    bank(db)
    ports = {node["name"]: node["address"].rsplit(":", 1)[1] for node in status(db)["nodes"]}
    with launcher(db) as launch:
        # A group id of its own lets the firewall tell which node a connection is from.
        for name, group in ("data-1", 61001), ("data-3", 61003):
            db.kill(name)
            launch(name, group=group)
            time.sleep(2)
        expect(until(lambda: any(it["group"]["leader"] == "data-1" for it in status(db)["shards"]), 15), "set-up: data-1 leads nothing")
        rules = f"meta skgid 61001 tcp dport {ports['data-3']} drop; meta skgid 61003 tcp dport {ports['data-1']} drop;"
        subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}\n", text=True, check=True)
        time.sleep(cut_for)
        expect(commits(db, 5), "set-up: nothing committed with one link cut")
        launch.running["data-1"].kill()
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        expect(commits(db, 15), f"nothing committed for 15 s, with only data-1 dead: {said(db.command('status'))[-250:]}")


def loss_beside_a_replacement(db, settle=0.05):
    bank(db)
    time.sleep(3)
    with launcher(db) as launch:
        db.kill("data-3")
        time.sleep(7)
        os.environ["LEDGERLINE_LOG"] = "debug"
        db.command("local", "add", "--role", "data")
        del os.environ["LEDGERLINE_LOG"]
        db.command("node", "drain", "--no-wait", "data-3")
        expect(until(lambda: "recovered" in db.log("data-4"), 10, 0.005), "set-up: data-4 was sent no copy")
        time.sleep(settle)
        db.kill("data-1")
        time.sleep(1)
        launch("data-3")
        expect_service_on_a_word(db, "data-1")


@case("hang", control=False, coordinators=1, seconds=60)
def two_data_nodes_serve_though_one_of_them_has_only_just_returned(db):
    """A member that is silent for 5 s is demoted, and only a leader can promote it (journal/demotion.md). If another dies first, none can be elected."""
    expect(second_loss(db, "data-1", "data-2", False), "nothing committed for 15 s, with only data-2 dead")


@case("hang", control=False, coordinators=1, seconds=60)
def two_oracles_serve_though_one_of_them_has_only_just_returned(db):
    """The same demotion, among the oracles, stops the whole cluster. The known issue speaks only of shards."""
    expect(second_loss(db, "oracle-1", "oracle-2", False), "nothing committed for 15 s, with only oracle-2 dead")


@case("hang", control=False, coordinators=1, seconds=90)
def vouch_ends_the_wait_though_the_data_node_that_returned_has_the_longer_log(db):
    """data-3 returns as data-2 crashes, so the leader, data-1, sends it an entry that data-2 lacks. data-1 then dies for good, and data-2 restarts.
    `Group::reinstated` in multiraft/src/group/reinstate.rs lets only a voter stand, and the demoted member refuses its vote to a shorter log.
    `weigh` in placement/src/diagnosis/prognosis.rs calls the group viable, so `recover` does nothing either."""
    returner_gets_ahead(db, "data-1", "data-2", "data-3")


@case("hang", control=False, coordinators=1, seconds=90)
def vouch_ends_the_wait_though_the_oracle_that_returned_has_the_longer_log(db):
    """The same among the oracles, which stops the whole cluster."""
    time.sleep(3)
    primary = status(db)["oracle"]["leader"]
    returner_gets_ahead(db, primary, *(name for name in ("oracle-1", "oracle-2", "oracle-3") if name != primary))


@case("hang", control=False, coordinators=1, seconds=100)
def vouch_ends_the_wait_though_the_shard_has_moved_since_the_last_flush(db):
    """data-4 takes the place of data-1. Later data-3 goes down, and 8 s after it the other two. data-4 does not return. No step needs any timing.
    A replica that restarts knows only what its store had flushed to be committed, which is here a configuration from before the move. `is_agreed` in
    `Group::reinstated` (multiraft/src/group/reinstate.rs) is then false for ever, and the word is dropped in silence. `Configuration::electorates`
    leaves that test out, so `recover` takes the group for viable and does nothing."""
    power_cut_after_a_move(db)


@case("hang", control=False, coordinators=1, seconds=90)
def vouch_ends_the_wait_though_a_replacement_was_about_to_be_promoted(db):
    """data-3 is down, and data-4 has just been sent its copies, when data-1 dies. data-3 returns, so three whole copies of four are running.
    `Configuration::reinstated` in multiraft/src/configuration.rs gives up once the promotion of any learner but the demoted one is announced.
    `status` then speaks of "the one whole copy", and only `recover`, which stops the whole cluster, helps. The window is some 300 ms, so a run may miss it."""
    loss_beside_a_replacement(db)


@case("hang", control=False, coordinators=1, seconds=70)
def two_data_nodes_that_never_failed_serve_when_the_third_loses_a_link_and_then_dies(db):
    """data-1 cannot reach data-3 for 15 s, and then dies. The other two were up, and reached each other, all the time. `Group::health` in
    multiraft/src/group/members.rs calls a member absent on the leader's evidence alone, so data-1 had demoted data-3 and made itself indispensable."""
    link_then_node(db, 15)
