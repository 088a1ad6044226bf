# Other encodings and orders of dates, and the places that errors name.
load() {
  psql --no-psqlrc <"$ROOT/tests/tools/spreadsheets.psql" 2>&1 | grep --text --invert-match '^LOCATION:'
}

PGCLIENTENCODING=UTF8 alike_on_both load
