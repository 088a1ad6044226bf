//! The schema `information_schema`, which the SQL standard defines.

mod constraints;
mod privileges;
mod routines;
mod tables;
mod visibility;

use crate::relation::Definition;

pub const RELATIONS: &[&[Definition]] = &[
    tables::RELATIONS,
    constraints::RELATIONS,
    privileges::RELATIONS,
    routines::RELATIONS,
    ABSENT,
];

/// These list what users cannot create.
const ABSENT: &[Definition] = &[relation! {
    foreign_tables 13541: foreign_table_catalog name, foreign_table_schema name,
    foreign_table_name name, foreign_server_catalog name, foreign_server_name name
}];
