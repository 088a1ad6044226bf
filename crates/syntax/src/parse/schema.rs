//! CREATE TABLE, DROP TABLE, VACUUM and ANALYZE.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use value::SqlError;

use super::expression::{expression, type_name};
use super::{Parsed, node, refuse, syntax_error};
use crate::ast::{
    ColumnDefinition, Constraint, ConstraintKind, CreateTable, DropTable, Expression, Statement,
    Upkeep,
};

/// Options that only tune how upkeep is done. Shards do their own, so none has anything to change.
const UPKEEP_OPTIONS: [&str; 9] = [
    "analyze",
    "disable_page_skipping",
    "freeze",
    "full",
    "index_cleanup",
    "parallel",
    "skip_locked",
    "truncate",
    "verbose",
];

pub fn create_table(statement: pg::CreateStmt) -> Parsed<CreateTable> {
    let on_commit = statement.oncommit();
    let pg::CreateStmt {
        relation,
        table_elts,
        inh_relations,
        partbound,
        partspec,
        of_typename,
        constraints,
        nnconstraints,
        options,
        oncommit: _,
        tablespacename,
        access_method,
        if_not_exists,
    } = statement;
    refuse([
        (
            partbound.is_some() || partspec.is_some(),
            "a partitioned table",
        ),
        (!inh_relations.is_empty(), "INHERITS"),
        (of_typename.is_some(), "a typed table"),
        (!options.is_empty(), "a storage parameter"),
        (on_commit != pg::OnCommitAction::OncommitNoop, "ON COMMIT"),
        (!tablespacename.is_empty(), "TABLESPACE"),
        (!access_method.is_empty(), "a table access method"),
    ])?;
    let mut table = CreateTable {
        name: node::table(relation)?.name,
        if_not_exists,
        columns: Vec::new(),
        constraints: Vec::new(),
    };
    for element in table_elts
        .into_iter()
        .chain(constraints)
        .chain(nnconstraints)
    {
        match node::open(element)? {
            NodeEnum::ColumnDef(definition) => add_column(&mut table, *definition)?,
            other => match clause(other)? {
                Clause::Constraint(constraint) => table.constraints.push(constraint),
                _ => return Err(SqlError::unsupported("NOT NULL as a table constraint")),
            },
        }
    }
    Ok(table)
}

fn add_column(table: &mut CreateTable, definition: pg::ColumnDef) -> Parsed<()> {
    // The grammar leaves the unnamed fields empty, and puts what they stand for in `constraints`.
    let pg::ColumnDef {
        colname: name,
        type_name: declared,
        compression,
        inhcount: _,
        is_local: _,
        is_not_null: _,
        is_from_type: _,
        storage: _,
        storage_name,
        raw_default: _,
        cooked_default: _,
        identity: _,
        identity_sequence: _,
        generated: _,
        coll_clause,
        coll_oid: _,
        constraints,
        fdwoptions,
        location: _,
    } = definition;
    refuse([
        (!compression.is_empty(), "COMPRESSION"),
        (!storage_name.is_empty(), "STORAGE"),
        (coll_clause.is_some(), "COLLATE"),
        (!fdwoptions.is_empty(), "OPTIONS on a column"),
    ])?;
    let place = format!("for column \"{name}\" of table \"{}\"", table.name.name);
    let (mut not_null, mut default) = (None, None);
    for clause in node::each(constraints, clause)? {
        match clause {
            Clause::NotNull(wanted) => {
                if not_null.replace(wanted) == Some(!wanted) {
                    return Err(syntax_error(format!(
                        "conflicting NULL/NOT NULL declarations {place}"
                    )));
                }
            }
            Clause::Default(value) => {
                if default.replace(value).is_some() {
                    return Err(syntax_error(format!(
                        "multiple default values specified {place}"
                    )));
                }
            }
            Clause::Constraint(mut constraint) => {
                if let ConstraintKind::PrimaryKey(columns) = &mut constraint.kind {
                    columns.push(name.clone());
                }
                table.constraints.push(constraint);
            }
        }
    }
    table.columns.push(ColumnDefinition {
        name,
        type_name: type_name(declared)?,
        not_null: not_null.unwrap_or(false),
        default,
    });
    Ok(())
}

/// What the grammar calls a constraint.
enum Clause {
    NotNull(bool),
    Default(Expression),
    Constraint(Constraint),
}

fn clause(node: NodeEnum) -> Parsed<Clause> {
    let NodeEnum::Constraint(constraint) = node else {
        return Err(node::unsupported(&node));
    };
    refuse_attributes(&constraint)?;
    let kind = constraint.contype();
    let (conname, raw_expr, keys) = (constraint.conname, constraint.raw_expr, constraint.keys);
    let kind = match kind {
        pg::ConstrType::ConstrNull => return Ok(Clause::NotNull(false)),
        pg::ConstrType::ConstrNotnull => return Ok(Clause::NotNull(true)),
        pg::ConstrType::ConstrDefault => {
            return expression(node::required(raw_expr)?).map(Clause::Default);
        }
        pg::ConstrType::ConstrCheck => {
            ConstraintKind::Check(expression(node::required(raw_expr)?)?)
        }
        pg::ConstrType::ConstrPrimary => ConstraintKind::PrimaryKey(node::each(keys, node::word)?),
        other => return Err(SqlError::unsupported(constraint_name(other))),
    };
    Ok(Clause::Constraint(Constraint {
        name: node::non_empty(conname),
        kind,
    }))
}

fn refuse_attributes(constraint: &pg::Constraint) -> Parsed<()> {
    // The unnamed fields are read by the caller, or belong to kinds that it refuses whole.
    let pg::Constraint {
        contype: _,
        conname: _,
        deferrable,
        initdeferred,
        is_enforced,
        skip_validation,
        initially_valid: _,
        is_no_inherit,
        raw_expr: _,
        cooked_expr: _,
        generated_when: _,
        generated_kind: _,
        nulls_not_distinct: _,
        keys: _,
        without_overlaps,
        including,
        exclusions: _,
        options,
        indexname,
        indexspace,
        reset_default_tblspc: _,
        access_method: _,
        where_clause: _,
        pktable: _,
        fk_attrs: _,
        pk_attrs: _,
        fk_with_period: _,
        pk_with_period: _,
        fk_matchtype: _,
        fk_upd_action: _,
        fk_del_action: _,
        fk_del_set_cols: _,
        old_conpfeqop: _,
        old_pktable_oid: _,
        location: _,
    } = constraint;
    refuse([
        (*deferrable || *initdeferred, "DEFERRABLE"),
        (
            constraint.contype() == pg::ConstrType::ConstrCheck && !is_enforced,
            "NOT ENFORCED",
        ),
        (*skip_validation, "NOT VALID"),
        (*is_no_inherit, "NO INHERIT"),
        (*without_overlaps, "WITHOUT OVERLAPS"),
        (!including.is_empty(), "INCLUDE"),
        (!options.is_empty(), "a storage parameter"),
        (
            !indexname.is_empty() || !indexspace.is_empty(),
            "USING INDEX",
        ),
    ])
}

fn constraint_name(kind: pg::ConstrType) -> &'static str {
    match kind {
        pg::ConstrType::ConstrIdentity => "an identity column",
        pg::ConstrType::ConstrGenerated => "a generated column",
        pg::ConstrType::ConstrUnique => "UNIQUE",
        pg::ConstrType::ConstrExclusion => "EXCLUDE",
        pg::ConstrType::ConstrForeign => "a foreign key",
        _ => "DEFERRABLE, INITIALLY or ENFORCED on a constraint",
    }
}

pub fn drop_table(statement: pg::DropStmt) -> Parsed<DropTable> {
    let object = statement.remove_type();
    // Nothing can depend on a table, so CASCADE and RESTRICT (`behavior`) do the same.
    let pg::DropStmt {
        objects,
        remove_type: _,
        behavior: _,
        missing_ok,
        concurrent: _,
    } = statement;
    if object != pg::ObjectType::ObjectTable {
        let object = object
            .as_str_name()
            .trim_start_matches("OBJECT_")
            .replace('_', " ");
        return Err(SqlError::unsupported(format!("DROP {object}")));
    }
    let name = |words| node::qualified_name(node::each(node::list(words)?, node::word)?);
    Ok(DropTable {
        names: node::each(objects, name)?,
        if_exists: missing_ok,
    })
}

pub fn vacuum(statement: pg::VacuumStmt) -> Parsed<Statement> {
    let pg::VacuumStmt {
        options,
        rels,
        is_vacuumcmd,
    } = statement;
    for (name, _) in node::each(options, node::option)? {
        if !UPKEEP_OPTIONS.contains(&name.as_str()) {
            return Err(syntax_error(format!(
                "unrecognized VACUUM or ANALYZE option \"{name}\""
            )));
        }
    }
    let tables = node::each(rels, |node| match node {
        NodeEnum::VacuumRelation(pg::VacuumRelation {
            relation,
            oid: _,
            va_cols,
        }) => Ok(Upkeep {
            table: node::table(relation)?.name,
            columns: node::each(va_cols, node::word)?,
        }),
        other => Err(node::unsupported(&other)),
    })?;
    Ok(if is_vacuumcmd {
        Statement::Vacuum(tables)
    } else {
        Statement::Analyze(tables)
    })
}
