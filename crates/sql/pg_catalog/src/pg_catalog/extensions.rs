//! The extensions that there are, and those that have been created.

use catalog::{AvailableExtension, Extension, Oid, Role};

use crate::Mirror;
use crate::relation::{Definition, PG_CATALOG};

pub const PG_EXTENSION: Oid = Oid(3079);
const PLPGSQL_OID: Oid = Oid(13561);

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_extension 3079, Catalog |mirror| for it in installed(mirror) =>
        oid oid = it.oid,
        extname name = &it.name,
        extowner oid = it.owner,
        extnamespace oid = it.schema.unwrap_or(PG_CATALOG),
        extrelocatable bool = it.oid != PLPGSQL_OID,
        extversion text = AvailableExtension::named(&it.name).map(|it| it.version),
        extconfig _oid,
        extcondition _text,
    },
    relation! {
        pg_available_extensions 12081, Catalog |mirror| for it in AvailableExtension::ALL =>
        name name = it.name,
        default_version text = it.version,
        installed_version text = installed(mirror).any(|own| own.name == it.name).then_some(it.version),
        comment text = it.comment,
    },
    relation! {
        pg_available_extension_versions 12085, Catalog |mirror| for it in AvailableExtension::ALL =>
        name name = it.name,
        version text = it.version,
        installed bool = installed(mirror).any(|own| own.name == it.name),
        superuser bool = true,
        trusted bool = it.name != "pg_stat_statements",
        relocatable bool = it.name != AvailableExtension::PLPGSQL.name,
        schema name = (it.name == AvailableExtension::PLPGSQL.name).then_some("pg_catalog"),
        requires _name,
        comment text = it.comment,
    },
];

fn installed(mirror: &Mirror) -> impl Iterator<Item = Extension> {
    let name = AvailableExtension::PLPGSQL.name.to_owned();
    let plpgsql = Extension {
        oid: PLPGSQL_OID,
        schema: None,
        name,
        owner: Role::POSTGRES,
        acl: None,
        comment: None,
    };
    [plpgsql]
        .into_iter()
        .chain(mirror.catalog().extensions().map(|it| Extension::clone(it)))
}

impl Mirror {
    /// The schema with which the names of an extension must be written, if the path does not lead to them.
    pub(crate) fn extension_qualifier(&self, extension: &str) -> Option<String> {
        let schema = self
            .catalog()
            .extension_named(extension)?
            .schema
            .filter(|it| !self.path().contains(it))?;
        Some(types::identifier::quote(self.schema_name(schema)?).into())
    }
}
