# A Python task queue installs its schema, and its worker runs a job.
tour() {
  procrastinate schema --apply
  procrastinate defer pay '{"amount": 5}'
  PGPORT=${PORTS[1]} procrastinate worker --one-shot
  holds "count(*) = 1 FROM procrastinate_jobs WHERE status = 'succeeded'"
}

echo 'procrastinate==3.12.0 psycopg[binary]==3.3.11' | tr ' ' '\n' >requirements.txt
enter_python
cat >tasks.py <<'PYTHON'
import procrastinate

app = procrastinate.App(connector=procrastinate.PsycopgConnector())


@app.task(name="pay")
def pay(amount):
    assert amount == 5
PYTHON
export PYTHONPATH=. PROCRASTINATE_APP=tasks.app
on_both tour
