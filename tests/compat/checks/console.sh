# In Chromium, an operator logs in to one coordinator's console, and ends a blocker that is on the other.
# Then incidents are staged on another cluster, whose console must tell the truth of each.
browse() {
  cp "$ROOT/tests/console/requirements.txt" .
  enter_python
  PGPORT=${PORTS[1]} python "$ROOT/tests/console/browse.py" "http://$(http_address coordinator-1)/"
  LEDGERLINE_MEMORY=1GiB LEDGERLINE_THREADS=2 python -B "$ROOT/tests/console/incidents.py"
}

on ledgerline browse
