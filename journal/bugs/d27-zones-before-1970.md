# D27. Some zones had a neighbour's history before 1970

Status: mended

**How it showed.** Oslo, Amsterdam and a hundred others were an hour or so out.

**Cause.** The bundled rules are IANA's main database, which merges zones that have agreed since 1970. Debian's, which PostgreSQL
uses there, add the file `backzone`.

**Fix.** That history is compiled in too (`value/src/time/backzone.txt`), so that all nodes still agree.

**Test.** `tests/sql/postgres/readings.slt`.

**Cost.** 20 KB of data.
