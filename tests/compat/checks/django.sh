# Django migrates its own applications and ours, up and down, inspects the result, and runs our tests.
tour() {
  python manage.py makemigrations --check
  python manage.py migrate
  PGPORT=${PORTS[1]} python manage.py inspectdb
  PGPORT=${PORTS[1]} python manage.py test --no-input >&2
  python manage.py flush --no-input
  python manage.py migrate contenttypes zero
  PGPORT=${PORTS[1]} python manage.py inspectdb
}

take_example
enter_python
alike_on_both tour
