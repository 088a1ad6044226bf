//! What an event trigger can ask about the command that has fired it.

use super::Library;
use crate::Service;

pub(super) fn define(library: &mut Library) {
    library.service("current_query() -> text", Service::Query);
    library.service(
        "pg_event_trigger_ddl_commands() -> (classid oid, objid oid, objsubid int4, command_tag text, \
         object_type text, schema_name text, object_identity text, in_extension bool)",
        Service::DefinedObjects,
    );
    library.service(
        "pg_event_trigger_dropped_objects() -> (classid oid, objid oid, objsubid int4, original bool, normal bool, \
         is_temporary bool, object_type text, schema_name text, object_name text, object_identity text, \
         address_names text[], address_args text[])",
        Service::DroppedObjects,
    );
}
