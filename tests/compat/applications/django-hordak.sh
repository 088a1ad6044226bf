# A double-entry ledger, with its triggers and functions, migrates and runs the tests that it ships. Two of them fail on PostgreSQL too.
verdicts() {
  django-admin test hordak --pythonpath . --settings settings --no-input &>"$SERVER.log" || true
  grep --only-matching --extended-regexp '^(ERROR|FAIL|OK).*|^Ran [0-9]+ tests' "$SERVER.log"
}

echo 'django-hordak==2.0.0 Django==5.2.20 psycopg[binary]==3.3.11 parameterized==0.9.0 requests-mock==1.12.1 mock' | tr ' ' '\n' >requirements.txt
enter_python
cat >settings.py <<'PYTHON'
import os

from example_project.settings import *

DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}}
PYTHON
alike_on_both verdicts
grep 'Ran 263 tests' ledgerline.out
grep --fixed-strings '(failures=1, errors=1, skipped=1)' ledgerline.out
