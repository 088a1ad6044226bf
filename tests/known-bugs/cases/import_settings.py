"""An import carries or names each setting and locale that an application can see, and computes under them."""

from moves import importing, moving
from rig import expect

YEARS = "SELECT * FROM yearly ORDER BY 1"


@importing("wrong")
def an_import_writes_rows_and_refreshes_views_under_the_sources_settings(db):
    """The check needs the database's time zone, and the view needs that and its search path. Both directions refresh."""
    schema = (
        "ALTER DATABASE shop SET TimeZone = 'America/New_York'",
        "SET TimeZone = 'America/New_York'",
        "CREATE TABLE sales (id int PRIMARY KEY, at timestamptz, day date CHECK (day = at::date), amount int)",
        "CREATE TABLE visits (at timestamptz); ALTER TABLE visits REPLICA IDENTITY FULL; INSERT INTO visits VALUES (now())",
        "INSERT INTO sales VALUES (1, '2030-12-31 10:00', '2030-12-31', 100), (2, '2030-12-31 21:00', '2030-12-31', 900)",
        "CREATE FUNCTION all_sales() RETURNS SETOF sales LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT * FROM sales; END'",
        "CREATE MATERIALIZED VIEW yearly AS SELECT extract(year FROM at)::int AS year, sum(amount)::int FROM all_sales() GROUP BY 1",
        "CREATE MATERIALIZED VIEW share AS SELECT 100 / (3 - count(*)) FROM sales",
    )
    with moving(db, *schema) as move:
        move.follow()
        move.old()("UPDATE sales SET amount = 901 WHERE id = 2", "DELETE FROM visits")
        move("verify")
        move("cutover", "--yes", "--way-back")
        expect(move.new()(YEARS) == [(2030, 1001)], f"the cluster has {move.new()(YEARS)}")
        move.new()("INSERT INTO sales VALUES (3, '2030-12-31 22:00', '2030-12-31', 9)", "REFRESH MATERIALIZED VIEW yearly")
        said = move("cutover", "--undo", "--yes")
        expect(move.old()(YEARS) == [(2030, 1010)], f"after going back, the source has {move.old()(YEARS)}")
        expect('cannot refresh "public"."share"' in said, said)


@importing("wrong")
def an_import_carries_the_servers_settings_and_locale_and_not_its_own_roles(db):
    """The time zone is on the server's command line, and the database's letters have the cases of an ICU locale."""
    schema = (
        "CREATE TABLE users (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX ON users (lower(email))",
        "INSERT INTO users VALUES (1, 'Émile@example.com'); GRANT ALL ON users TO app",
        "ALTER SYSTEM SET default_transaction_isolation = serializable",
        "ALTER SYSTEM SET default_text_search_config = 'pg_catalog.simple'",
        "ALTER SYSTEM SET xmloption = document",
        "ALTER SYSTEM SET backslash_quote = off",
        "SELECT pg_reload_conf()",
        "ALTER ROLE postgres SET default_transaction_isolation = 'read committed'",
        "ALTER ROLE postgres SET TimeZone = 'Asia/Tokyo'",
        "ALTER ROLE postgres IN DATABASE shop SET search_path = pg_catalog",
    )

    def seen(side):
        settings = [side(f"SHOW {name}") for name in ("transaction_isolation", "TimeZone", "search_path", "xmloption")]
        return settings, side("SELECT id FROM users WHERE lower(email) = 'émile@example.com'"), side.error("INSERT INTO users VALUES (2, 'émile@example.com')")

    with moving(db, *schema, locale="TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US' LOCALE 'C'") as move:
        checked, old = move("check"), seen(move.old("app"))
        expect(all(it in checked for it in ("default_text_search_config", "backslash_quote", "upper(ß) = SS")), checked)
        move.follow()
        move("cutover", "--yes")
        new = seen(move.new(user="app", password="app"))
        expect(old == new, f"the application sees {old} on the source, and {new} on the cluster")
