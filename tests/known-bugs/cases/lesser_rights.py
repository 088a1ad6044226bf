"""Rights to settings, to the row types of a schema, and to the console."""

import json
import urllib.error
import urllib.request

from rig import case, expect
from steps import users

SLOW_LOG = "log_min_duration_statement"


@case("hole", coordinators=1)
def only_a_superuser_gives_a_routine_a_setting_for_superusers(db):
    admin, clerk = users(db, "clerk")
    clerk("CREATE FUNCTION f() RETURNS int RETURN 1")
    admin(f"ALTER FUNCTION f SET {SLOW_LOG} = 5")
    clauses = (f"SET {SLOW_LOG} = -1", f"SET {SLOW_LOG} FROM CURRENT", f"SET {SLOW_LOG} TO DEFAULT", f"RESET {SLOW_LOG}")
    forms = ("CREATE OR REPLACE FUNCTION g() RETURNS int {} RETURN 1", "CREATE OR REPLACE PROCEDURE p() {} LANGUAGE sql AS ''", "ALTER FUNCTION f {}")
    allowed = [it for form in forms for clause in clauses if clerk.error(it := form.format(clause)) != "42501"]
    expect(not allowed, allowed)
    clerk("ALTER FUNCTION f COST 5", "ALTER FUNCTION f RESET ALL")


@case("hole", coordinators=1)
def a_type_that_is_copied_from_a_table_needs_usage_on_its_schema(db):
    admin, clerk = users(db, "clerk")
    admin("CREATE SCHEMA vault; CREATE TABLE vault.t (n int); GRANT ALL ON vault.t TO clerk")
    uses = (
        "DO 'DECLARE r vault.t%ROWTYPE; BEGIN END'",
        "DO 'DECLARE n vault.t.n%TYPE; BEGIN END'",
        "CREATE FUNCTION f(vault.t.n%TYPE) RETURNS int RETURN 1",
        "CREATE FUNCTION g() RETURNS void LANGUAGE plpgsql AS 'DECLARE r vault.t%ROWTYPE; BEGIN END'",
    )
    allowed = [it for it in uses if clerk.error(it) != "42501"]
    expect(not allowed, allowed)
    admin("CREATE FUNCTION lent() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'DECLARE r vault.t%ROWTYPE; BEGIN END'")
    admin("CREATE FUNCTION typed(n vault.t.n%TYPE) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'")
    clerk("SELECT lent(), typed(1)")
    admin("GRANT USAGE ON SCHEMA vault TO clerk")
    clerk(*uses)


def console(db):
    """A function that makes a request of the first coordinator's console, and returns its status and its answer."""
    address, opener = db.nodes("coordinator")[0]["http_address"], urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(page, token="", **body):
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
        request = urllib.request.Request(f"http://{address}/api/{page}", json.dumps(body).encode() if body else None, headers)
        try:
            return 200, json.load(opener.open(request, timeout=12))
        except urllib.error.HTTPError as error:
            return error.code, None

    return ask


WATCHER = {"user": "watcher", "password": "for-this-case", "database": "ledgerline"}


@case("hole", control=False, coordinators=1)
def the_console_and_the_clusters_views_take_all_of_pg_monitor(db):
    (admin, watcher), ask = users(db, "watcher"), console(db)
    for group, wanted in (("pg_read_all_stats", (403, "42501")), ("pg_monitor", (200, None))):
        admin(f"GRANT {group} TO watcher")
        found = ask("login", **WATCHER)[0], watcher.error("TABLE ledgerline.shards")
        expect(found == wanted, f"{group}: {found}")


@case("hole", control=False)
def the_console_shows_nothing_once_a_revocation_is_acknowledged(db):
    users(db, "watcher")
    admin, ask = db.session(1), console(db)
    for revocation in ("REVOKE pg_monitor FROM watcher", "ALTER ROLE watcher NOLOGIN"):
        for page in ("cluster", "activity"):
            admin("GRANT pg_monitor, pg_read_all_data TO watcher", "ALTER ROLE watcher LOGIN")
            _, token = ask("login", **WATCHER)
            expect(ask(page, token)[0] == 200, f"{page} was never shown")
            admin(revocation)
            expect(ask(page, token)[0] in (401, 403), f"{page} was shown after {revocation}")


@case("promise", control=False, coordinators=1)
def an_open_console_still_shows_the_cluster_while_no_right_can_be_checked(db):
    (admin, _), ask = users(db, "watcher"), console(db)
    admin("GRANT pg_monitor TO watcher")
    _, token = ask("login", **WATCHER)
    with db.frozen(*(it["name"] for it in db.nodes("oracle")[:2])):
        statuses = [ask("cluster", token)[0] for _ in range(5)]
    expect(statuses == [200] * 5, statuses)
