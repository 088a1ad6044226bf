# A setting that a role stored under 0.4.1 exempts it from the audit

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-7).

**How it showed.** Under 0.4.1 a role ran `ALTER ROLE me SET pgaudit.log = 'none'`. After the upgrade, `ALTER ROLE ALL SET pgaudit.log` did not reach it.

**Cause.** 0.4.1 let any role store any dotted name, and 0.5.0 trusted every stored setting.

**Fix.** From cluster version 9 on, such a setting records that a superuser stored it. One without the record can only add statements to the audit, or hide literals (`engine/src/audit/stored_settings.rs`). That holds as soon as a coordinator runs this release.

To drop the settings at `finalize` was weighed. In a cluster that 0.5.0 has upgraded, nothing tells a role's own setting from a superuser's, so that would end audits that superusers had asked for. It would also miss a restored backup.

**Test.** The unit test of `stored_settings.rs` stages settings without the record. `audit_log::a_superuser_can_exempt_a_role_from_the_audit_of_all` shows that a new one is heeded.

**Cost.** A superuser must set an exemption, or a role's logging of literals, again after finalizing.
