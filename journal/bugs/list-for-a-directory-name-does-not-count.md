# A list whose distribution point is a directory name covers nothing

Status: mended

**Who found it.** A tester of the fixes to certificates, the audit log and lost rights, on real processes (access-3).

**How it showed.** Unrevoked clients of an authority with partitioned lists were refused. 0.5.0 and PostgreSQL admit them.

**Cause.** Only URIs were compared, and any `cRLIssuer` was taken to name another issuer.

**Fix.** Directory names are compared too, byte for byte. A `cRLIssuer` may name the certificate's own issuer.

**Test.** `certificates::a_list_whose_distribution_point_is_a_directory_name_covers_its_certificates`.

**Cost.** None.
