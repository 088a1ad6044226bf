# A VARIADIC parameter of a domain was neither checked nor rounded

Status: mended

**Found by.** A tester of the operator's tools, who had not written the code.

**How it showed.** `first_of(-5, 1)` passed `VARIADIC cash[]`, where `cash` forbids that, and `1.005` kept its three places.

**Cause.** The arguments were gathered into an array of the base type.

**Fix.** Each is held to the domain, as any other argument is.

**Cost.** A check, a default or an index that 0.4.0 stored keeps its old call.

**Test.** `./dev known-bugs a_variadic_argument`.
