"""What the scripts here share: how to log in to a local cluster."""

import shlex
import subprocess


def of_local_cluster(binary, folder):
    """The variables, of those that `ledgerline local env` exports, with which libpq logs in."""
    exports = subprocess.run([binary, "local", "env", "--dir", folder], stdout=subprocess.PIPE, text=True, check=True)
    variables = (word.split("=", 1) for word in shlex.split(exports.stdout) if "=" in word)
    return {name: value for name, value in variables if name in ("PGPASSWORD", "PGSSLMODE", "PGSSLROOTCERT")}
