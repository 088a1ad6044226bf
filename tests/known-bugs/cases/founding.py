"""`init` from an old backup, among impostors: journal/bugs/fx-init-among-impostors.md."""

import os
import shutil
import subprocess

from rig import case, expect


@case("hole", control=False)
def init_from_an_old_backup_gives_no_impostors_the_authority(db):
    """Promise 73. With every oracle's address taken, it cannot tell this run from the first (ledgerline/src/init.rs)."""
    backup, oracles = db.folder.parent / "backup", os.environ["LEDGERLINE_JOIN"]
    shutil.copytree(db.folder / "secrets", backup, ignore=shutil.ignore_patterns("founded"))

    def operator(*words):
        words = [db.binary, *words, "--join", oracles, "--credentials", backup]
        return subprocess.run(words, capture_output=True, text=True, env={}).stdout.strip()

    environment = {"LEDGERLINE_TOKEN": operator("token")}
    db.kill("oracle-1", "oracle-2", "oracle-3")
    folders = {address: db.folder.parent / f"impostor-{number}" for number, address in enumerate(oracles.split(","))}
    start = [db.binary, "start", "--role", "oracle", "--join", oracles]
    impostors = [
        subprocess.Popen([*start, "--listen", address, "--dir", folder], env=environment, stderr=subprocess.DEVNULL)
        for address, folder in folders.items()
    ]
    try:
        operator("init", "--wait", "5")
    finally:
        for impostor in impostors:
            impostor.kill()
    expect(not any((folder / "certs" / "authority.pem").exists() for folder in folders.values()), "they were given authority.pem")
