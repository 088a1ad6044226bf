"""Nothing that `import check` has passed stops an import, or its way back, for good."""

from moves import importing, moving
from rig import expect


def noise(length):
    """An expression for text that PostgreSQL cannot compress."""
    return f"(SELECT left(string_agg(md5(n::text), ''), {length}) FROM generate_series(1, 200) n)"


@importing("hang")
def the_cluster_refuses_what_the_way_back_could_not_apply(db):
    """PostgreSQL's subscriber cannot truncate the parent of a partitioned child, and its index entries end at 2,704 bytes."""
    schema = (
        "CREATE TABLE batches (id int PRIMARY KEY)",
        "CREATE TABLE lines (id int PRIMARY KEY, batch int REFERENCES batches) PARTITION BY RANGE (id)",
        "CREATE TABLE lines_rest PARTITION OF lines DEFAULT",
        "CREATE TABLE visits (id int PRIMARY KEY, url text, hits int, tags int8[], note varchar(4000), body bytea, name varchar(20) UNIQUE)",
        "CREATE INDEX ON visits (url, id); CREATE INDEX ON visits (tags); CREATE INDEX ON visits (body)",
        "CREATE INDEX ON visits (lower(note) DESC) WHERE hits > 0",
        "INSERT INTO visits VALUES (1, repeat('x', 5000), 0)",
    )
    too_long = {
        "url": noise(3200),
        "tags": "ARRAY(SELECT n * n * 982451653::int8 FROM generate_series(1, 400) n)",
        "body": f"convert_to({noise(3200)}, 'UTF8')",
        "note": noise(3200),
    }
    with moving(db, *schema) as move:
        move.follow()
        move("cutover", "--yes", "--way-back")
        new = move.new()
        expect(new.error("TRUNCATE batches CASCADE") == "0A000", "the parent was truncated")
        for column, value in too_long.items():
            error = new.error(f"INSERT INTO visits (id, hits, {column}) SELECT 9, 1, {value}")
            expect(error == "23514", f"a long {column} got {error}")
        new("TRUNCATE lines", "UPDATE visits SET hits = 1", f"INSERT INTO visits (id, url, hits, note) SELECT 2, {noise(2660)}, 0, {noise(3200)}")
        move("verify")
        move("finish", "--yes")
        new("TRUNCATE batches CASCADE", f"INSERT INTO visits (id, url) SELECT 3, {noise(3200)}")


@importing("hang")
def an_import_follows_an_update_beside_a_large_value_or_one_that_its_domain_does_not_validate(db):
    """An update is applied as a DELETE and a COPY, for which an unchanged large value is read back."""
    schema = (
        "CREATE TABLE files (name text PRIMARY KEY, hits int, body bytea)",
        r"INSERT INTO files VALUES ('a''\', 0, convert_to(repeat('x', 9000000), 'UTF8'))",
        "CREATE DOMAIN email AS text; CREATE TABLE users (id int PRIMARY KEY, address email, visits int)",
        "INSERT INTO users VALUES (1, 'none', 0)",
        "ALTER DOMAIN email ADD CONSTRAINT has_at CHECK (VALUE LIKE '%@%') NOT VALID; COMMENT ON CONSTRAINT has_at ON DOMAIN email IS 'new'",
    )
    with moving(db, *schema) as move:
        move.follow()
        move.old()("UPDATE files SET hits = 1", "UPDATE users SET visits = 1")
        move("verify")
        refusal = move.refusal("cutover", "--yes", "--way-back")
        expect("NOT VALID: has_at" in refusal, refusal)
        move("cutover", "--yes")
        expect(move.new().error("INSERT INTO users VALUES (2, 'none')") == "23514", "the domain has lost its constraint")


@importing("hang")
def check_names_rows_that_need_the_sources_collation_and_functions_that_need_its_path(db):
    """The first would stop the copy, and the second the way back. The tables and functions named `fine` would stop neither."""

    def function(name, body, options=""):
        return f"CREATE FUNCTION {name}(n int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql {options} AS 'BEGIN RETURN {body}; END'"

    schema = (
        "CREATE TABLE names (name text PRIMARY KEY) PARTITION BY RANGE (name)",
        "CREATE TABLE fine PARTITION OF names FOR VALUES FROM ('a') TO ('m'); CREATE TABLE late PARTITION OF names FOR VALUES FROM ('m') TO (MAXVALUE)",
        "CREATE TABLE spans (id int PRIMARY KEY, low text, high text, CHECK (low < high))",
        "INSERT INTO names VALUES ('adams'), ('Zhang'); INSERT INTO spans VALUES (1, 'adams', 'Zhang')",
        function("fine_leaf", "abs(n) > 0"),
        function("calls_bare", "fine_leaf(n)"),
        function("fine_caller", "public.calls_bare(n) AND EXISTS (SELECT FROM public.spans)"),
        function("reads_bare", "EXISTS (SELECT FROM spans)"),
        function("fine_with_path", "fine_leaf(n)", "SET search_path = public"),
        function("fine_unused", "fine_leaf(n)"),
        "CREATE TABLE fine_too (id int PRIMARY KEY CHECK (fine_caller(id) AND reads_bare(id) AND fine_with_path(id)))",
    )
    with moving(db, *schema, locale="TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'") as move:
        checked = move.attempt("check")
        named = all(it in checked.stdout for it in ("row of public.late", "row of public.spans", "public.calls_bare", "public.reads_bare"))
        expect(checked.returncode and named and "fine" not in checked.stdout, checked.stdout + checked.stderr)
