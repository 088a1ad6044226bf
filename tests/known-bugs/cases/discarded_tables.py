"""`recover` discards a statement that had dropped, emptied or created a table."""

import json
import time

from rig import case, expect
from steps import insist, recover_from_a_copy_that_missed


@case("wrong", control=False, data_nodes=5, coordinators=1, alone=True)
def a_table_whose_drop_was_discarded_by_recover_has_its_size_again(db):
    size = "SELECT pg_table_size('t')"
    db.session()("CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT n, repeat(md5(n::text), 10) FROM generate_series(1, 30000) n")
    time.sleep(2)
    [(before,)] = insist(db, size)
    # Shards hear of a drop in their next round, which is every ten seconds.
    recover_from_a_copy_that_missed(db, lambda: (insist(db, "DROP TABLE t"), time.sleep(22)))
    expect(insist(db, "SELECT count(*) FROM t") == [(30000,)], "the rows did not come back")
    time.sleep(12)
    [(after,)], [(in_shards,)] = insist(db, size), insist(db, "SELECT sum(bytes) FROM ledgerline.shards")
    expect(abs(after - before) < before / 1000 and after <= in_shards, f"a table of {before} bytes is said to have {after}, and the shards {in_shards}")


@case("promise", control=False, data_nodes=5, coordinators=1)
def each_discarded_row_names_its_table_though_that_was_truncated_renamed_or_new(db):
    """With five data nodes, the shard of the catalog loses nothing."""
    columns = "(id int PRIMARY KEY, note text)"
    db.session()(f"CREATE TABLE kept {columns}", f"CREATE TABLE emptied {columns}", "CREATE INDEX notes ON emptied (note)")
    [(database,)] = insist(db, "SELECT current_database()")
    tables = ["public.kept", "public.emptied", "drafts.new"]
    statements = ["TRUNCATE emptied", "CREATE SCHEMA drafts", f"CREATE TABLE drafts.new {columns}"]
    statements += [f"INSERT INTO {it} SELECT n, '{it}' FROM generate_series(1, 50) n" for it in tables]
    statements += ["ALTER TABLE emptied RENAME TO renamed"]
    recover_from_a_copy_that_missed(db, lambda: [insist(db, it) for it in statements])
    [path] = db.folder.glob("discarded-*.jsonl")
    lines = [json.loads(it) for it in path.read_text().splitlines()]
    rows = [it for it in lines if set(it.get("after") or []) & set(tables)]
    named = {(it["after"][-1], it.get("database"), f"{it.get('schema')}.{it.get('table')}") for it in rows if "index" not in it}
    expect(named == {(it, database, it) for it in tables}, f"the rows are named {named}")
    indexes = {(it["table"], it["index"]) for it in lines if "index" in it}
    expect(indexes == {("emptied", "notes")}, f"the entries are named {indexes}")
