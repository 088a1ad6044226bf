//! What PostgreSQL lets a definition say of how things are stored and sorted. All that is accepted
//! here is kept and shown, and none of it can change an answer. Ledgerline adds two options of its
//! own: `reservable` for columns, and `local` for indexes.

use parser::ast::definition::{Kind, StorageOption};
use types::{Collation, SqlState, Type};

use super::refuse;
use crate::Bound;

const TABLE_OPTIONS: [&str; 7] = [
    "fillfactor",
    "log_autovacuum_min_duration",
    "parallel_workers",
    "toast_tuple_target",
    "user_catalog_table",
    "vacuum_index_cleanup",
    "vacuum_truncate",
];
const INDEX_OPTIONS: [&str; 8] = [
    "autosummarize",
    "buffering",
    "deduplicate_items",
    "fastupdate",
    "fillfactor",
    "gin_pending_list_limit",
    "local",
    "pages_per_range",
];

/// Options of a column that are accepted, and not kept.
pub const COLUMN_ADVICE: [&str; 2] = ["n_distinct", "n_distinct_inherited"];
pub const RESERVABLE: &str = "reservable";

/// Adds to the `name=value` list of a table or an index.
pub fn set(kind: Kind, kept: &mut Vec<String>, options: &[StorageOption]) -> Bound<()> {
    for StorageOption { name, value } in options {
        let is_known = match kind {
            Kind::Table if name == "oids" && value == "false" => continue,
            Kind::Table => TABLE_OPTIONS.contains(&&**name) || name.starts_with("autovacuum_"),
            _ => INDEX_OPTIONS.contains(&&**name),
        };
        if !is_known {
            let message = format!("unrecognized parameter \"{name}\"");
            return refuse(SqlState::INVALID_PARAMETER_VALUE, message);
        }
        if name == "fillfactor" && !value.parse().is_ok_and(|it| (10..=100).contains(&it)) {
            let message = format!("value {value} out of bounds for option \"{name}\"");
            return refuse(SqlState::INVALID_PARAMETER_VALUE, message);
        }
        reset(kept, name);
        kept.push(format!("{name}={value}"));
    }
    Ok(())
}

pub fn reset(kept: &mut Vec<String>, name: &str) {
    kept.retain(|option| option.split('=').next() != Some(name));
}

/// What an option of a column says, given that there is only one.
pub fn is_reservable(StorageOption { name, value }: &StorageOption) -> Bound<bool> {
    let message = match (&**name, types::wire::parse(Type::Boolean, value)) {
        (RESERVABLE, Ok(value)) => return Ok(value == true.into()),
        (RESERVABLE, _) => format!("invalid value for boolean option \"{name}\": {value}"),
        _ => format!("unrecognized parameter \"{name}\""),
    };
    refuse(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// What to keep of a `COLLATE` on a value of type `ty`.
pub fn collation(name: Option<&str>, ty: Type) -> Bound<Option<String>> {
    match name {
        Some(_) if !ty.is_collatable() => {
            let message = format!("collations are not supported by type {ty}");
            refuse(SqlState::DATATYPE_MISMATCH, message)
        }
        Some(name) => Ok(Collation::named(name)?.declared_for(ty)),
        None => Ok(None),
    }
}

/// What to keep of the operator class of an index's key of type `ty`.
pub fn operator_class(name: Option<&str>, ty: Type) -> Bound<Option<String>> {
    let Some(name) = name else { return Ok(None) };
    let stem = name.strip_suffix("_ops").unwrap_or_default();
    let is_for_patterns = stem.ends_with("_pattern");
    let takes = match (stem.trim_end_matches("_pattern"), ty) {
        ("array", Type::Array(_)) | ("enum", Type::Enum(_)) => Some(ty),
        (stem, _) => Type::from_catalog_name(stem),
    };
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar);
    match takes.filter(|takes| !is_for_patterns || takes.is_collatable()) {
        Some(takes) if takes == ty || (is_text(takes) && is_text(ty)) => {
            Ok(is_for_patterns.then(|| name.to_owned()))
        }
        Some(_) => {
            let message = format!("operator class \"{name}\" does not accept data type {ty}");
            refuse(SqlState::DATATYPE_MISMATCH, message)
        }
        None => {
            let message = format!("operator class \"{name}\" does not exist");
            refuse(SqlState::UNDEFINED_OBJECT, message)
        }
    }
}
