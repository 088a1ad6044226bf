"""Old definitions are counted, and bounded (promise 11). journal/bugs/ex-old-definitions-that-are-not-counted.md."""

import os
import re
from pathlib import Path

from rig import case, expect

MEMORY_MIB = 256
# What is left for small holders, at that --memory, once large ones are refused.
SPARE_MIB = 38


@case("promise", control=False, coordinators=1)
def the_catalogs_of_many_sessions_cursors_are_counted(db):
    """Idle cursors, which count for far more than they take, use up the room. Then a few sessions keep a catalog each."""

    def resident_mib():
        status = Path(f"/proc/{db.pids['coordinator-1']}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10

    os.environ["LEDGERLINE_MEMORY"] = f"{MEMORY_MIB}MiB"
    db.restart("coordinator-1")
    migrator, readers, tables = db.session(), [], [f"broad{it}" for it in range(10)]
    migrator(*(f"CREATE TABLE {table} ({', '.join(f'c{it} int' for it in range(1500))})" for table in tables))
    fillers = [db.session() for _ in range(3)]
    refusals = [it.error("BEGIN", *(f"SAVEPOINT s; DECLARE c{n} CURSOR FOR SELECT 1" for n in range(999))) for it in fillers]
    expect("53200" in refusals, f"the room was not used up: {refusals}")
    before = resident_mib()
    for version in range(30):
        migrator(*(f"ALTER TABLE {table} ALTER c0 SET DEFAULT {version}" for table in tables))
        readers.append(db.session())
        if readers[-1].error("BEGIN", "DECLARE c CURSOR FOR SELECT 1") == "53200":
            return
        growth = resident_mib() - before
        expect(growth < SPARE_MIB, f"{len(readers)} cursors kept {growth} MiB, and none was refused")


@case("promise", control=False, coordinators=1, seconds=300)
def keepers_of_old_definitions_are_refused_while_others_have_room(db):
    """By a cursor or by a write. Changes that nobody keeps cost nothing, however many they are."""
    os.environ["LEDGERLINE_MEMORY"] = f"{MEMORY_MIB}MiB"
    db.restart("coordinator-1")
    migrator, tables = db.session(), [f"broad{it}" for it in range(10)]
    migrator(*(f"CREATE TABLE {table} ({', '.join(f'c{it} int' for it in range(1500))})" for table in tables))
    migrator("CREATE TABLE narrow (n int)")
    keepers, keep = [], ["BEGIN", "DECLARE c CURSOR FOR SELECT 1"]
    for version in range(40):
        migrator(*(f"ALTER TABLE {table} ALTER c0 SET DEFAULT {version}" for table in tables))
        keepers.append(db.session())
        if error := keepers[-1].error(*keep):
            break
    expect(error == "53200" and len(keepers) > 5, f"keeper {len(keepers)} got {error}")
    error = db.session().error("BEGIN", "INSERT INTO broad0 (c1) VALUES (1)")
    expect(error == "53200", f"a block that writes a broad table got {error}")
    error = migrator.error("BEGIN", "INSERT INTO narrow SELECT cardinality(array_agg(g)) FROM generate_series(1, 200000) g", "COMMIT")
    expect(error is None, f"a bystander got {error}")
    migrator("CREATE USER clerk PASSWORD 'for-this-case' IN ROLE pg_write_all_data")
    error = db.session(user="clerk", password="for-this-case").error(*keep, "INSERT INTO broad0 (c1) VALUES (1)", "COMMIT")
    expect(error is None, f"another role got {error}")
    for keeper in keepers:
        keeper("ROLLBACK")
    for version in range(len(keepers) + 2):
        migrator(*(f"ALTER TABLE {table} ALTER c1 SET DEFAULT {version}" for table in tables))
        migrator(*keep, "COMMIT")
