"""The tutorial's commands work on a cluster that is not quite healthy."""

import re
import subprocess
from pathlib import Path

from rig import case, expect
from steps import until


@case("promise", control=False, data_nodes=4, coordinators=1)
def the_tutorials_way_to_find_a_pid_works_though_status_remarks_on_the_node(db):
    """A node that is slow, or short of disk, gets a remark by chance. One that is drained always does."""
    tutorial = Path(__file__).parents[3] / "docs" / "start.md"
    [program] = re.findall(r"local status --dir bank \| awk '(.*)'", tutorial.read_text())

    def remarked():
        printed = db.command("local", "status").stdout
        return "data-2 is " in printed and printed

    db.command("node", "drain", "--no-wait", "data-2")
    printed = until(remarked, 60)
    expect(printed, "set-up: nothing was said of the node")
    found = subprocess.run(["awk", program], input=printed, capture_output=True, text=True, check=True).stdout.split()
    expect(found == [str(db.pids["data-2"])], f"the tutorial would run kill -9 on {found}")
