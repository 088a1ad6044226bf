"""journal/bugs/ax-commands-with-no-leader.md."""

from rig import case, expect


@case("promise", control=False)
def a_command_calls_no_node_unknown_while_the_map_has_no_leader(db):
    """Promise 59. It goes by the map that a restarted oracle had last flushed (node/src/admin)."""
    db.kill("oracle-1", "oracle-2", "oracle-3")
    db.restart("oracle-1")
    said = db.command("node", "remove", "data-2").stderr
    expect("no node named" not in said and "not founded" not in said, "it denied that the node or the cluster exists")
