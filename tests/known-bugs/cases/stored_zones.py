"""The function of an index or a generated column runs in the time zone in which that was defined."""

from rig import case, expect

DAY_OF = "CREATE FUNCTION day_of(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date'"
ZONES = "'Asia/Tokyo'", "9", "-9.5", "'JST-9'", "'AAA5BBB,M3.2.0,M11.1.0'"


@case("wrong", coordinators=1)
def a_unique_index_on_a_day_heeds_the_only_time_zone_in_use(db):
    session = db.session()
    session(DAY_OF)
    for zone in ZONES:
        session(f"SET timezone = {zone}", "CREATE TABLE bonuses (at timestamptz)", "INSERT INTO bonuses VALUES ('2027-01-10 00:00')")
        session("CREATE UNIQUE INDEX ON bonuses (day_of(at))")
        errors = [session.error(f"INSERT INTO bonuses VALUES ('{it}')") for it in ("2027-01-10 23:59", "2027-01-09 23:59")]
        expect(errors == ["23505", None], f"in {zone} the inserts gave {errors}")
        found = session("SELECT count(*) FROM bonuses WHERE day_of(at) = '2027-01-10'")
        expect(found == [(1,)], f"in {zone} the day has {found}")
        session("DROP TABLE bonuses")


@case("wrong", coordinators=1)
def a_generated_day_heeds_the_only_time_zone_in_use(db):
    session = db.session()
    generated = "date GENERATED ALWAYS AS (day_of(at)) STORED"
    session("SET timezone = 'Asia/Tokyo'", DAY_OF, f"CREATE TABLE bonuses (id int, at timestamptz, day {generated}) PARTITION BY LIST (id)")
    session("CREATE TABLE rest PARTITION OF bonuses DEFAULT", "INSERT INTO bonuses VALUES (1, '2027-01-10 01:00'), (2, '2027-01-01')")
    session(f"ALTER TABLE bonuses ADD added {generated}", "UPDATE bonuses SET at = '2027-01-10 02:00' WHERE id = 2")
    found = session("SELECT DISTINCT day::text, added::text FROM bonuses")
    expect(found == [("2027-01-10", "2027-01-10")], found)


@case("wrong", control=False)
def a_session_in_another_time_zone_keeps_an_index_whole_and_does_not_read_it(db):
    tokyo, utc = db.session(), db.session(1)
    tokyo("SET timezone = 'Asia/Tokyo'", DAY_OF, "CREATE TABLE bonuses (id int PRIMARY KEY, at timestamptz)")
    tokyo("CREATE UNIQUE INDEX days ON bonuses (day_of(at))", "INSERT INTO bonuses VALUES (1, '2027-01-10 01:00')")
    utc("SET timezone = 'UTC'", "DELETE FROM bonuses", "INSERT INTO bonuses VALUES (2, '2027-01-10 01:00+09')", "REINDEX INDEX days")
    query = "SELECT id FROM bonuses WHERE day_of(at) = '2027-01-{}'"
    found = tokyo(query.format("10")), utc(query.format("09")), utc(query.format("10"))
    expect(found == ([(2,)], [(2,)], []), found)
    plan = str(tokyo("EXPLAIN " + query.format("10")))
    expect("days" in plan, plan)
