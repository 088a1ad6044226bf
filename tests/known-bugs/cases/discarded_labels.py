"""The file of discarded commits names each label as the recovered database does."""

import json

from rig import case, expect
from steps import insist, recover_from_a_copy_that_missed


@case("wrong", control=False, data_nodes=5)
def the_file_of_discarded_commits_gives_a_renamed_label_its_name(db):
    """With five data nodes, the shards that lose nothing still have their changes to list."""
    db.session()(
        "CREATE TYPE state AS ENUM ('open', 'held')",
        "CREATE TABLE bills (id int PRIMARY KEY, state state, amount int)",
        "INSERT INTO bills SELECT n, 'held', 10 FROM generate_series(1, 30) n",
        "ALTER TYPE state RENAME VALUE 'held' TO 'disputed'",
        "ALTER TYPE state RENAME VALUE 'open' TO 'held'",
    )
    recover_from_a_copy_that_missed(db, lambda: insist(db, "UPDATE bills SET amount = amount * 2"))
    [path] = db.folder.glob("discarded-*.jsonl")
    listed = {(it["before"][1], it["after"][1]) for it in map(json.loads, path.open()) if "before" in it}
    expect(listed == {("disputed", "disputed")}, f"every bill was disputed before and after, but the file has {listed}")
