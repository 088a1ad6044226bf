# JX. An aggregate needed `USAGE` on its functions' schema

Status: mended

**How it showed.** A role that could read a view got `42501`, since the view's aggregate had its transition function in a closed schema.

**Found by.** The search of random schemas (`./dev compat dumps`).

**Cause.** The call of that function was bound as if the role had named it.

**Fix.** It asks for no right to the schema.

**Cost.** None.

**Test.** `./dev compat dumps`, seed 28 of its first version.
