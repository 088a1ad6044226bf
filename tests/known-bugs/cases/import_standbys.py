"""An import opens the cluster only once the source's standbys are closed too."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from moves import SOURCE_PORT, as_postgres, importing, moving
from rig import expect
from steps import until

PAYMENTS = "CREATE TABLE payments (id int PRIMARY KEY)"


class Standby:
    """A streaming standby of the source."""

    def __init__(self, move, folder):
        self.move, self.folder = move, Path(folder)
        shutil.chown(folder, "postgres")
        move.old()("ALTER SYSTEM SET wal_keep_size = 64", "SELECT pg_reload_conf()")
        as_postgres("pg_basebackup", "-h", "127.0.0.1", "-p", SOURCE_PORT, "-D", folder, "-R", "--checkpoint=fast", "--no-sync")
        options = f"-p {SOURCE_PORT + 1} -k {folder} -c fsync=off -c max_connections=300 -c wal_level=logical"
        as_postgres("pg_ctl", "-D", folder, "-o", options, "-l", f"{folder}/log", "-w", "start")
        self.await_level()

    def await_level(self):
        [(lsn,)] = self.move.old()("SELECT pg_current_wal_lsn()::text")
        level = f"SELECT 1 FROM pg_stat_replication WHERE application_name = 'walreceiver' AND state = 'streaming' AND replay_lsn >= '{lsn}'"
        expect(until(lambda: self.move.old()(level), 40), "the standby does not follow")

    def stop(self):
        if (self.folder / "postmaster.pid").exists():
            as_postgres("pg_ctl", "-D", self.folder, "-m", "immediate", "stop")

    def freeze_receiver(self):
        """It stays connected, and takes no more of the log."""
        receiver = subprocess.run(["psql", "-XAt", f"host=127.0.0.1 port={SOURCE_PORT + 1} user=postgres dbname=postgres sslmode=disable", "-c", "SELECT pid FROM pg_stat_wal_receiver"], capture_output=True, check=True)
        os.kill(int(receiver.stdout), signal.SIGSTOP)

    def take_over(self):
        """The source dies, and this is promoted at its address."""
        folder = Path(self.move.old()("SHOW data_directory")[0][0])
        as_postgres("pg_ctl", "-D", folder, "-m", "immediate", "stop")
        self.stop()
        shutil.move(folder / "postmaster.opts", self.folder / "postmaster.opts")
        (self.folder / f".s.PGSQL.{SOURCE_PORT}.lock").unlink(missing_ok=True)
        shutil.rmtree(folder)
        subprocess.run(["cp", "-a", self.folder, folder], check=True)
        as_postgres("pg_ctl", "-D", folder, "-l", folder / "log", "-w", "restart")
        as_postgres("pg_ctl", "-D", folder, "-w", "promote")


@contextlib.contextmanager
def standby_of(move):
    with tempfile.TemporaryDirectory(prefix="bug-") as folder:
        standby = Standby(move, folder)
        try:
            yield standby
        finally:
            standby.stop()


def wait_for_standbys(move, names):
    move.old()(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'", "SELECT pg_reload_conf()")


def expect_one_side_open(move, cutover):
    took = [side.error("INSERT INTO payments VALUES (1)") is None for side in (move.old(), move.new())]
    expect(took != [True, True], f"both sides acknowledged payment 1, after: {cutover.stdout.splitlines()[-1:]}")


@importing("lost")
def a_cutover_waits_for_a_synchronous_standby_that_is_restarting(db):
    """The source acknowledges no commit that this standby lacks, but for the importer's guard."""
    with moving(db, PAYMENTS) as move, standby_of(move) as standby:
        wait_for_standbys(move, "walreceiver")
        move.follow()
        standby.await_level()
        standby.stop()
        cutover = move.attempt("cutover", "--yes", "--way-back", "--longest-pause", "3s")
        expect("synchronous standby walreceiver is not connected" in cutover.stderr, cutover.stderr)
        standby.take_over()
        wait_for_standbys(move, "")
        expect_one_side_open(move, cutover)


@importing("lost", alone=True)
def a_cutover_by_no_superuser_waits_for_a_connected_standby(db):
    """pg_stat_replication shows such a role only nulls."""
    with moving(db, PAYMENTS, "ALTER TABLE payments OWNER TO app", "CREATE ROLE mover LOGIN REPLICATION IN ROLE app", "GRANT CREATE ON DATABASE shop TO mover") as move, standby_of(move) as standby:
        move.words[1] = move.words[1].replace("postgres@", "mover@")
        move.follow()
        standby.await_level()
        standby.freeze_receiver()
        expect("pg_read_all_stats" in move.refusal("cutover", "--yes"), "another hint was given")
        move.old()("GRANT pg_read_all_stats TO mover")
        cutover = move.attempt("cutover", "--yes", "--longest-pause", "3s")
        expect("walreceiver at 127.0.0.1 lags" in cutover.stderr, cutover.stderr)
        standby.take_over()
        expect_one_side_open(move, cutover)


@importing("lost", alone=True)
def a_cutover_names_each_absent_standby_and_passes_a_level_one(db):
    with moving(db, PAYMENTS) as move, standby_of(move):
        move.follow()
        for names, absent in ('ANY 1 (WalReceiver, "far, away")', "standby far, away is"), ("2 (*)", "standby * is"):
            wait_for_standbys(move, names)
            refusal = move.refusal("cutover", "--yes", "--longest-pause", "1s")
            expect(absent in refusal, refusal)
        wait_for_standbys(move, "FIRST 1 (walreceiver)")
        move.old()("SELECT pg_create_physical_replication_slot('spare', true)")
        expect("the slot spare" in move.refusal("cutover", "--yes", "--longest-pause", "1s"), "the slot was not named")
        move.old()("SELECT pg_drop_replication_slot('spare')")
        move("cutover", "--yes")
        move.old()("DROP SCHEMA ledgerline_import CASCADE")
        for said in move("status"), move.refusal("cutover", "--yes"), move.refusal("finish", "--yes"):
            expect("both sides take writes" in said, said)


@importing("lost", alone=True)
def an_absent_standby_that_the_source_does_not_know_of_is_closed_too(db):
    """It is asynchronous and has no slot, so the source keeps no trace of it."""
    with moving(db, PAYMENTS) as move, standby_of(move) as standby:
        move.follow()
        standby.await_level()
        standby.stop()
        cutover = move.attempt("cutover", "--yes")
        standby.take_over()
        expect_one_side_open(move, cutover)
