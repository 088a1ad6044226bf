//! ALTER, which the grammar splits among five kinds of node.

use catalog::Persistence;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::constraint::{self, Clause};
use super::{bare, behavior, collation, column, kind, name, role, sequence, storage_options};
use crate::ast::QualifiedName;
use crate::ast::definition::{
    Action, Alter, ColumnAction, ColumnSource, Command, Kind, LabelPlace,
};
use crate::parse::expression::{expression, type_name};
use crate::parse::{Parsed, node, refuse, spelling};

pub fn relation(statement: pg::AlterTableStmt) -> Parsed<Command> {
    let kind = kind("ALTER", statement.objtype())?;
    let pg::AlterTableStmt {
        relation,
        cmds,
        objtype: _,
        missing_ok,
    } = statement;
    let is_only = relation.as_ref().is_some_and(|it| !it.inh);
    let name = super::relation(relation)?;
    let actions = node::each(cmds, |node| match node {
        NodeEnum::AlterTableCmd(command) => action(*command, &name.name),
        other => Err(node::unsupported(&other)),
    })?;
    Ok(Command::Alter(Alter {
        kind,
        name,
        if_exists: missing_ok,
        is_only,
        actions,
    }))
}

fn action(command: pg::AlterTableCmd, table: &str) -> Parsed<Action> {
    use pg::AlterTableType as Type;
    let subtype = command.subtype();
    let pg::AlterTableCmd {
        subtype: _,
        name,
        num: _,
        newowner,
        def,
        behavior: how,
        missing_ok: if_exists,
        recurse: _,
    } = command;
    let (behavior, given) = (behavior(how), def.map(|it| node::open(*it)).transpose()?);
    Ok(match (subtype, given) {
        (Type::AtAddColumn, Some(NodeEnum::ColumnDef(it))) => Action::AddColumn {
            column: column::definition(*it, table)?,
            if_not_exists: if_exists,
        },
        (Type::AtDropColumn, _) => Action::DropColumn {
            name,
            if_exists,
            behavior,
        },
        (Type::AtAddConstraint, Some(it)) => Action::AddConstraint(constraint::of_table(it)?),
        (Type::AtDropConstraint, _) => Action::DropConstraint {
            name,
            if_exists,
            behavior,
        },
        (_, Some(NodeEnum::PartitionCmd(it))) => partition(subtype, it)?,
        (Type::AtValidateConstraint, _) => Action::ValidateConstraint(name),
        (Type::AtAlterConstraint, Some(NodeEnum::AtalterConstraint(it))) => defer(it)?,
        (Type::AtChangeOwner, _) => Action::SetOwner(role(node::present(newowner)?)?),
        (_, Some(NodeEnum::ReplicaIdentityStmt(it))) => super::publication::identity(it),
        (Type::AtSetLogged, _) => Action::SetPersistence(Persistence::Permanent),
        (Type::AtSetUnLogged, _) => Action::SetPersistence(Persistence::Unlogged),
        (Type::AtSetRelOptions, Some(it)) => Action::SetOptions(storage_options(node::list(it)?)?),
        (Type::AtResetRelOptions, Some(it)) => {
            let options = storage_options(node::list(it)?)?;
            Action::ResetOptions(options.into_iter().map(|it| it.name).collect())
        }
        (Type::AtDropIdentity, _) => Action::Column(name, ColumnAction::DropIdentity { if_exists }),
        (Type::AtDropExpression, _) => {
            Action::Column(name, ColumnAction::DropExpression { if_exists })
        }
        _ if let Some(action) = super::trigger::set_firing(subtype, &name) => action,
        _ if let Some(action) = super::rule::set_firing(subtype, &name) => action,
        (_, given) => Action::Column(name, column_action(subtype, given)?),
    })
}

fn partition(subtype: pg::AlterTableType, command: pg::PartitionCmd) -> Parsed<Action> {
    // Detaching moves no rows, so it is as quick without CONCURRENTLY.
    let pg::PartitionCmd {
        name,
        bound,
        concurrent: _,
    } = command;
    let name = super::relation(name)?;
    match subtype {
        pg::AlterTableType::AtAttachPartition => Ok(Action::Attach(
            name,
            bound.map(super::partition::bound).transpose()?,
        )),
        pg::AlterTableType::AtDetachPartition => Ok(Action::Detach(name)),
        _ => Err(unsupported(subtype)),
    }
}

fn column_action(subtype: pg::AlterTableType, given: Option<NodeEnum>) -> Parsed<ColumnAction> {
    use pg::AlterTableType as Type;
    Ok(match (subtype, given) {
        (Type::AtColumnDefault, it) => ColumnAction::SetDefault(it.map(expression).transpose()?),
        (Type::AtSetOptions, Some(it)) => {
            ColumnAction::SetOptions(storage_options(node::list(it)?)?)
        }
        (Type::AtResetOptions, Some(it)) => {
            let options = storage_options(node::list(it)?)?;
            ColumnAction::ResetOptions(options.into_iter().map(|it| it.name).collect())
        }
        (Type::AtSetNotNull, _) => ColumnAction::SetNotNull,
        (Type::AtDropNotNull, _) => ColumnAction::DropNotNull,
        (Type::AtAlterColumnType, Some(NodeEnum::ColumnDef(it))) => ColumnAction::SetType {
            type_name: type_name(it.type_name)?,
            collation: (it.coll_clause).map_or(Ok(None), |it| collation(it.collname))?,
            using: (it.raw_default.map(|it| expression(node::open(*it)?))).transpose()?,
        },
        (Type::AtAddIdentity, Some(it)) => match constraint::clause(it)? {
            Clause::Source(ColumnSource::Identity(when, options)) => {
                ColumnAction::AddIdentity(when, options)
            }
            _ => return Err(unsupported(subtype)),
        },
        (Type::AtSetIdentity, Some(it)) => {
            let (mut when, mut others) = (None, Vec::new());
            for option in node::list(it)? {
                match node::option(node::open(option.clone())?)? {
                    (name, Some(NodeEnum::Integer(letter))) if name == "generated" => {
                        when = Some(constraint::identity(letter.ival));
                    }
                    _ => others.push(option),
                }
            }
            ColumnAction::SetIdentity(when, sequence::options(others)?)
        }
        _ => return Err(unsupported(subtype)),
    })
}

/// Turns `AT_EnableRowSecurity` into `ALTER TABLE .. ENABLE ROW SECURITY`.
fn unsupported(subtype: pg::AlterTableType) -> SqlError {
    let action = node::in_words(subtype.as_str_name().trim_start_matches("AT_"));
    SqlError::unsupported(format!("ALTER TABLE .. {action}"))
}

fn defer(statement: pg::AtAlterConstraint) -> Parsed<Action> {
    let pg::AtAlterConstraint {
        conname,
        alter_enforceability,
        is_enforced: _,
        alter_deferrability: _,
        deferrable,
        initdeferred,
        alter_inheritability,
        noinherit: _,
    } = statement;
    refuse([
        (alter_enforceability, "ENFORCED"),
        (alter_inheritability, "INHERIT"),
    ])?;
    let deferral = constraint::deferral((deferrable, initdeferred));
    Ok(Action::DeferConstraint(conname, deferral))
}

pub fn enumeration(statement: pg::AlterEnumStmt, text: &str) -> Parsed<Command> {
    let pg::AlterEnumStmt {
        type_name,
        old_val,
        new_val,
        new_val_neighbor,
        new_val_is_after: _,
        skip_if_new_val_exists,
    } = statement;
    // The grammar's tree does not tell a label that is empty from one that was not written.
    let place = match spelling::last_token_but_one(text)? {
        Some(pg::Token::To) => None,
        Some(pg::Token::After) => Some(LabelPlace::After(new_val_neighbor)),
        Some(pg::Token::Before) => Some(LabelPlace::Before(new_val_neighbor)),
        _ => Some(LabelPlace::Last),
    };
    let action = match place {
        None => Action::RenameLabel(old_val, new_val),
        Some(place) => Action::AddLabel {
            label: new_val,
            place,
            if_not_exists: skip_if_new_val_exists,
        },
    };
    let name = node::qualified_name(node::each(type_name, node::word)?)?;
    Ok(Command::Alter(alone(Kind::Type, name, action)))
}

pub fn rename(statement: pg::RenameStmt) -> Parsed<Command> {
    let (renamed, holder) = (statement.rename_type(), statement.relation_type());
    let pg::RenameStmt {
        rename_type: _,
        relation_type: _,
        relation,
        object,
        subname,
        newname,
        behavior: _,
        missing_ok: if_exists,
    } = statement;
    let is_only = relation.as_ref().is_some_and(|it| !it.inh);
    let alter = match renamed {
        pg::ObjectType::ObjectColumn => {
            let action = Action::Column(subname, ColumnAction::Rename(newname));
            alone(kind("ALTER", holder)?, target(relation, object)?, action)
        }
        pg::ObjectType::ObjectAttribute => {
            let action = Action::Column(subname, ColumnAction::Rename(newname));
            alone(Kind::Type, target(relation, object)?, action)
        }
        pg::ObjectType::ObjectDomconstraint => {
            let action = Action::RenameConstraint(subname, newname);
            alone(Kind::Domain, target(relation, object)?, action)
        }
        pg::ObjectType::ObjectTabconstraint => {
            let action = Action::RenameConstraint(subname, newname);
            alone(Kind::Table, target(relation, object)?, action)
        }
        whole => match kind("ALTER", whole)? {
            kind @ (Kind::Database | Kind::Role | Kind::Schema) => {
                alone(kind, bare(subname), Action::Rename(newname))
            }
            kind => alone(kind, target(relation, object)?, Action::Rename(newname)),
        },
    };
    Ok(Command::Alter(Alter {
        if_exists,
        is_only,
        ..alter
    }))
}

pub fn set_schema(statement: pg::AlterObjectSchemaStmt) -> Parsed<Command> {
    let kind = kind("ALTER", statement.object_type())?;
    let pg::AlterObjectSchemaStmt {
        object_type: _,
        relation,
        object,
        newschema,
        missing_ok: if_exists,
    } = statement;
    let action = Action::SetSchema(newschema);
    let alter = alone(kind, target(relation, object)?, action);
    Ok(Command::Alter(Alter { if_exists, ..alter }))
}

pub fn set_owner(statement: pg::AlterOwnerStmt) -> Parsed<Command> {
    let kind = kind("ALTER", statement.object_type())?;
    let pg::AlterOwnerStmt {
        object_type: _,
        relation,
        object,
        newowner,
    } = statement;
    let (name, owner) = (target(relation, object)?, role(node::present(newowner)?)?);
    Ok(Command::Alter(alone(kind, name, Action::SetOwner(owner))))
}

fn target(relation: Option<pg::RangeVar>, object: Option<Box<pg::Node>>) -> Parsed<QualifiedName> {
    match relation {
        Some(_) => super::relation(relation),
        None => name(node::required(object)?),
    }
}

pub fn alone(kind: Kind, name: QualifiedName, action: Action) -> Alter {
    Alter {
        kind,
        name,
        if_exists: false,
        is_only: false,
        actions: vec![action],
    }
}
