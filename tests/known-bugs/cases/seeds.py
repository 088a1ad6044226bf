"""Seeds of the simulator that still fail: journal/bugs/ax-drains-slow-in-one-seed.md."""

import subprocess
from pathlib import Path

from rig import case, expect


@case("promise", control=False)
def the_drains_of_seed_91054063_end_in_time(db):
    """It needs the `sim` that was built beside the cluster's binary."""
    done = subprocess.run([Path(db.binary).with_name("sim"), "--seed", "91054063"], capture_output=True, text=True)
    expect(not done.returncode, done.stdout.partition("\n")[0])
