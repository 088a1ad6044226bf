# DX. The node-postgres example stopped if one coordinator was cut off

Status: mended

**How it showed.** A login at that coordinator got `57P03`, and the program ended instead of turning to the next.

**Found by.** A tester of clients and drivers, who had not written the code.

**Cause.** Of the errors that a server sends, it took only `57P01` for a lost connection.

**Fix.** Any failure to connect counts as one, as in the other three examples.

**Test.** `./dev compat node-postgres`, whose first address now refuses every login.
