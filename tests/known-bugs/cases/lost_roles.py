"""A session keeps nothing of a role or a right that has been taken from it."""

from rig import case, expect
from steps import attempt, routine, users


@case("hole", coordinators=1)
def a_temporary_object_lends_no_rights_after_its_owners_objects_are_dropped(db):
    admin, analyst = users(db, "analyst")
    admin("CREATE ROLE emergency IN ROLE pg_read_all_data ROLE analyst", "CREATE TABLE cards AS SELECT 42 AS number")
    analyst("SET ROLE emergency", "CREATE FUNCTION pg_temp.peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'TABLE public.cards'")
    analyst("CREATE TEMP VIEW shown AS TABLE cards", "GRANT SELECT ON shown TO analyst", "RESET ROLE")
    analyst("CREATE TABLE own AS SELECT 1 AS n")
    uses = ["SELECT pg_temp.peek()", "TABLE shown", "ALTER TABLE own ALTER n TYPE bigint USING pg_temp.peek()"]
    analyst(*uses)
    admin("REVOKE emergency FROM analyst", "DROP OWNED BY emergency")
    for statement in ["TABLE cards", *uses]:
        expect(analyst.error(statement), f"{statement} still reads with the rights of the role that was lost")
    analyst("DISCARD TEMP", "CREATE TEMP TABLE scratch (n int)", "TABLE scratch")


@case("promise", coordinators=1)
def a_definer_can_make_a_temporary_view_for_a_caller_outside_its_role(db):
    _, owner, clerk = users(db, "keeper", "clerk")
    owner("CREATE TABLE cards AS SELECT 42 AS number")
    owner(routine("show() RETURNS void SECURITY DEFINER", "BEGIN CREATE TEMP VIEW shown AS TABLE cards; GRANT SELECT ON shown TO clerk; END"))
    expect(clerk("SELECT show()", "TABLE shown") == [(42,)], "the view shows something else")


@case("promise", coordinators=1, control=False)
def a_notification_does_not_commit_after_its_sender_has_lost_the_right_to_connect(db):
    admin, *senders = users(db, "clerk", "teller")
    for sender, statement in zip(senders, ["NOTIFY news", "SELECT pg_notify('news', '')"], strict=True):
        sender("BEGIN", statement)
    admin("REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC")
    errors = [sender.error("COMMIT") for sender in senders]
    expect(errors == ["42501"] * 2, f"their commits ended with {errors}")


@case("promise", coordinators=1, control=False)
def a_new_temporary_table_does_not_commit_after_its_owner_has_lost_the_right_to_make_one(db):
    """PostgreSQL commits it too, but the manual says that a write's rights are judged again at its commit."""
    admin, clerk = users(db, "clerk")
    clerk("BEGIN", "CREATE TEMP TABLE scratch (n int)")
    admin("REVOKE TEMP ON DATABASE ledgerline FROM PUBLIC")
    expect(clerk.error("COMMIT"), "it committed")


@case("hole", coordinators=1)
def a_temporary_function_that_a_definer_made_lends_no_rights_after_its_owners_objects_are_dropped(db):
    admin, analyst = users(db, "analyst")
    admin("CREATE ROLE emergency IN ROLE pg_read_all_data ROLE analyst", "GRANT CREATE ON SCHEMA public TO emergency")
    admin("CREATE TABLE cards AS SELECT 42 AS number")
    peek = "CREATE FUNCTION pg_temp.peek() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'TABLE public.cards'"
    analyst("SET ROLE emergency", routine("make() RETURNS void SECURITY DEFINER", f"BEGIN {peek}; END"), "RESET ROLE")
    admin("REVOKE emergency FROM analyst")
    attempt(analyst, "SELECT make()")
    admin("DROP OWNED BY emergency", "UPDATE cards SET number = 43")
    expect(analyst.error("SELECT pg_temp.peek()"), "it still reads with the rights of the role that was lost")


@case("hole", coordinators=1)
def a_temporary_view_that_a_definer_made_for_an_outsider_follows_its_owners_objects(db):
    admin, owner, clerk, _ = users(db, "keeper", "clerk", "heir")
    admin("CREATE TABLE cards AS SELECT 42 AS number", "GRANT SELECT ON cards TO keeper")
    show = routine("show() RETURNS void SECURITY DEFINER", "BEGIN CREATE TEMP VIEW shown AS TABLE cards; GRANT SELECT ON shown TO clerk; END")
    owner("CREATE TABLE own (n int)", show)
    clerk("SELECT show()")
    owner("DROP FUNCTION show", show)
    expect(clerk("TABLE shown") == [(42,)], "a migration of its maker took the view away")
    admin("REASSIGN OWNED BY keeper TO heir")
    expect(clerk.error("TABLE shown") == "42501", "it still reads with the rights of its former owner")
    admin("DROP FUNCTION show")
    owner(show)
    expect(clerk.error("TABLE shown") == "42501", "a new routine of its former owner gave the view its rights again")
    expect(clerk("DISCARD TEMP", "SELECT show()", "TABLE shown") == [(42,)], "a new view is refused too")
