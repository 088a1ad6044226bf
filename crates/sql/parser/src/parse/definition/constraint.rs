//! What the grammar calls a constraint, which takes in defaults and identities too.

use catalog::{Deferral, Identity, Match, ReferentialAction, Uniqueness};
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::{check_tablespace, relation, sequence, storage_options};
use crate::ast::definition::{ColumnSource, Constraint, ConstraintKind, ForeignKey, Key};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node, refuse};

pub enum Clause {
    NotNull(bool),
    Source(ColumnSource),
    Constraint(Constraint),
    /// `None` for one that only says what holds anyway.
    Deferral(Option<Deferral>),
}

pub fn of_table(node: NodeEnum) -> Parsed<Constraint> {
    match clause(node)? {
        Clause::Constraint(constraint) => Ok(constraint),
        _ => Err(SqlError::unsupported("NOT NULL as a table constraint")),
    }
}

pub fn clause(node: NodeEnum) -> Parsed<Clause> {
    use pg::ConstrType as Type;
    let NodeEnum::Constraint(mut it) = node else {
        return Err(node::unsupported(&node));
    };
    refuse_attributes(&it)?;
    let raw = it.raw_expr.take();
    let expression = || expression(node::required(raw)?);
    let (name, is_not_valid) = (node::non_empty(it.conname.clone()), it.skip_validation);
    let is_no_inherit = it.is_no_inherit;
    let kind = match it.contype() {
        Type::ConstrNull => return Ok(Clause::NotNull(false)),
        Type::ConstrNotnull => return Ok(Clause::NotNull(true)),
        Type::ConstrDefault => return Ok(Clause::Source(ColumnSource::Default(expression()?))),
        Type::ConstrGenerated => return Ok(Clause::Source(ColumnSource::Generated(expression()?))),
        Type::ConstrIdentity => {
            let when = identity(it.generated_when.bytes().next().map_or(0, i32::from));
            let options = sequence::options(it.options)?;
            return Ok(Clause::Source(ColumnSource::Identity(when, options)));
        }
        Type::ConstrAttrDeferrable => {
            return Ok(Clause::Deferral(Some(Deferral::InitiallyImmediate)));
        }
        Type::ConstrAttrDeferred => return Ok(Clause::Deferral(Some(Deferral::InitiallyDeferred))),
        Type::ConstrAttrNotDeferrable | Type::ConstrAttrImmediate => {
            return Ok(Clause::Deferral(None));
        }
        Type::ConstrCheck => ConstraintKind::Check(expression()?),
        Type::ConstrPrimary => ConstraintKind::PrimaryKey(key(*it)?),
        Type::ConstrUnique => ConstraintKind::Unique(key(*it)?),
        Type::ConstrForeign => ConstraintKind::ForeignKey(foreign_key(*it)?),
        Type::ConstrExclusion => return Err(SqlError::unsupported("EXCLUDE")),
        Type::ConstrAttrEnforced | Type::ConstrAttrNotEnforced | Type::Undefined => {
            return Err(SqlError::unsupported("ENFORCED"));
        }
    };
    Ok(Clause::Constraint(Constraint {
        name,
        kind,
        is_not_valid,
        is_no_inherit,
    }))
}

/// The grammar writes `a` for ALWAYS.
pub fn identity(letter: i32) -> Identity {
    match letter == i32::from(b'a') {
        true => Identity::Always,
        false => Identity::ByDefault,
    }
}

/// From the grammar's two: whether it is deferrable, and whether initially deferred.
pub fn deferral(flags: (bool, bool)) -> Deferral {
    match flags {
        (_, true) => Deferral::InitiallyDeferred,
        (true, false) => Deferral::InitiallyImmediate,
        (false, false) => Deferral::NotDeferrable,
    }
}

pub fn uniqueness(nulls_not_distinct: bool) -> Uniqueness {
    match nulls_not_distinct {
        true => Uniqueness::NullsNotDistinct,
        false => Uniqueness::NullsDistinct,
    }
}

pub fn not_deferrable() -> SqlError {
    SqlError::unsupported("a DEFERRABLE primary key or unique constraint")
        .with_hint("Only a foreign key can be deferred.")
}

fn key(it: pg::Constraint) -> Parsed<Key> {
    if it.deferrable || it.initdeferred {
        return Err(not_deferrable());
    }
    Ok(Key {
        columns: node::each(it.keys, node::word)?,
        included: node::each(it.including, node::word)?,
        uniqueness: uniqueness(it.nulls_not_distinct),
        options: storage_options(it.options)?,
        index: node::non_empty(it.indexname),
    })
}

fn foreign_key(it: pg::Constraint) -> Parsed<ForeignKey> {
    let action = |letter: &str| match letter {
        "r" => ReferentialAction::Restrict,
        "c" => ReferentialAction::Cascade,
        "n" => ReferentialAction::SetNull,
        "d" => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    };
    Ok(ForeignKey {
        columns: node::each(it.fk_attrs, node::word)?,
        parent: relation(it.pktable)?,
        parent_columns: node::each(it.pk_attrs, node::word)?,
        matching: match &*it.fk_matchtype {
            "f" => Match::Full,
            _ => Match::Simple,
        },
        on_update: action(&it.fk_upd_action),
        on_delete: action(&it.fk_del_action),
        set_on_delete: node::each(it.fk_del_set_cols, node::word)?,
        deferral: deferral((it.deferrable, it.initdeferred)),
    })
}

fn refuse_attributes(constraint: &pg::Constraint) -> Parsed<()> {
    use pg::ConstrType::{ConstrCheck, ConstrForeign};
    // The unnamed fields are read above, or belong to kinds that are refused whole.
    let pg::Constraint {
        contype: _,
        conname: _,
        deferrable: _,
        initdeferred: _,
        is_enforced,
        skip_validation: _,
        initially_valid: _,
        is_no_inherit: _,
        raw_expr: _,
        cooked_expr: _,
        generated_when: _,
        generated_kind,
        nulls_not_distinct: _,
        keys: _,
        without_overlaps,
        including: _,
        exclusions: _,
        options: _,
        indexname: _,
        indexspace,
        reset_default_tblspc: _,
        access_method: _,
        where_clause: _,
        pktable: _,
        fk_attrs: _,
        pk_attrs: _,
        fk_with_period,
        pk_with_period,
        fk_matchtype: _,
        fk_upd_action: _,
        fk_del_action: _,
        fk_del_set_cols: _,
        old_conpfeqop: _,
        old_pktable_oid: _,
        location: _,
    } = constraint;
    check_tablespace(indexspace)?;
    let can_be_waived = matches!(constraint.contype(), ConstrCheck | ConstrForeign);
    refuse([
        (can_be_waived && !is_enforced, "NOT ENFORCED"),
        (generated_kind == "v", "a virtual generated column"),
        (*without_overlaps, "WITHOUT OVERLAPS"),
        (*fk_with_period || *pk_with_period, "PERIOD"),
    ])
}
