# A temporary function keeps the rights of a group that its session has left

Status: mended

**Who found it.** A tester of access rules, on real processes (rights-12).

**How it showed.** Under `SET ROLE`, a role made a temporary `SECURITY DEFINER` function. It went on reading through that after `REVOKE` and `DROP OWNED BY` the group. A temporary view did the same.

**Cause.** `DROP OWNED` and `REASSIGN OWNED` cannot reach another connection's temporary objects.

**Fix.** A session notes each group in whose hands it leaves a temporary object. Once it has left such a group, it may use no temporary object until it drops that one. Rules, triggers and foreign keys lend rights too, so the guard does not pick among them. To demand membership of every owner would have broken a `SECURITY DEFINER` routine that makes a temporary table for its caller.

**Test.** `lost_roles::a_temporary_object_lends_no_rights_after_its_owners_objects_are_dropped` and `a_definer_can_make_a_temporary_view_for_a_caller_outside_its_role`, both also on PostgreSQL 15.

**Cost.** After a bare `REVOKE`, PostgreSQL lets the session go on using its temporary objects. Here it needs `DISCARD TEMP`.
