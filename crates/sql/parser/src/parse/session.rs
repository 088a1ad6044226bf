//! Transaction control, settings, prepared statements and DISCARD.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{Expr, Modifier, Operation, SqlError, Type};

use super::{Parsed, expression, node, spelling};
use crate::ast::definition::Command;
use crate::ast::{
    Access, Discard, Execute, IsolationLevel, Prepare, Sequel, SessionStatement, SetScope,
    Statement, TransactionMode,
};
use crate::parse::database_names::check_kept;
use crate::parse_stored;

pub fn transaction(statement: pg::TransactionStmt) -> Parsed<SessionStatement> {
    use pg::TransactionStmtKind as Kind;
    let kind = statement.kind();
    let pg::TransactionStmt {
        kind: _,
        options,
        savepoint_name,
        gid: _,
        chain,
        location: _,
    } = statement;
    let sequel = if chain {
        Sequel::Chain
    } else {
        Sequel::Nothing
    };
    match kind {
        Kind::TransStmtBegin => node::each(options, mode).map(SessionStatement::Begin),
        Kind::TransStmtStart => node::each(options, mode).map(SessionStatement::StartTransaction),
        Kind::TransStmtCommit => Ok(SessionStatement::Commit(sequel)),
        Kind::TransStmtRollback => Ok(SessionStatement::Rollback(sequel)),
        Kind::TransStmtSavepoint => Ok(SessionStatement::Savepoint(savepoint_name)),
        Kind::TransStmtRelease => Ok(SessionStatement::Release(savepoint_name)),
        Kind::TransStmtRollbackTo => Ok(SessionStatement::RollbackTo(savepoint_name)),
        Kind::TransStmtPrepare
        | Kind::TransStmtCommitPrepared
        | Kind::TransStmtRollbackPrepared
        | Kind::Undefined => Err(SqlError::unsupported("PREPARE TRANSACTION")),
    }
}

/// The only cast that the grammar allows here is that of `SET TIME ZONE INTERVAL '-08:00'`.
fn setting(node: NodeEnum) -> Parsed<String> {
    let NodeEnum::TypeCast(cast) = node else {
        return node::constant_text(node);
    };
    let offset = node::constant_text(node::present(node::present(cast.arg)?.node)?)?;
    let fields = expression::type_name(cast.type_name)?.modifiers;
    let Some(fields) = Modifier::new(Type::Interval, &fields)? else {
        return Ok(format!("INTERVAL '{offset}'"));
    };
    let fit = Operation::Fit(Type::Interval, fields);
    let offset = Expr::Apply(fit, vec![Expr::Constant(offset.into())]).evaluate_alone(&[])?;
    Ok(format!("INTERVAL '{offset}'"))
}

fn mode(option: NodeEnum) -> Parsed<TransactionMode> {
    use TransactionMode::{Deferrable, Isolation, NotDeferrable};
    let (name, value) = node::option(option)?;
    let value = node::constant_text(node::present(value)?)?;
    Ok(match (name.as_str(), value.as_str()) {
        ("transaction_isolation", "read uncommitted") => Isolation(IsolationLevel::ReadUncommitted),
        ("transaction_isolation", "read committed") => Isolation(IsolationLevel::ReadCommitted),
        ("transaction_isolation", "repeatable read") => Isolation(IsolationLevel::RepeatableRead),
        ("transaction_isolation", "serializable") => Isolation(IsolationLevel::Serializable),
        ("transaction_read_only", "0") => TransactionMode::Access(Access::ReadWrite),
        ("transaction_read_only", "1") => TransactionMode::Access(Access::ReadOnly),
        ("transaction_deferrable", "0") => NotDeferrable,
        ("transaction_deferrable", "1") => Deferrable,
        _ => return Err(SqlError::unsupported(name)),
    })
}

pub fn set(statement: pg::VariableSetStmt) -> Parsed<SessionStatement> {
    use pg::VariableSetKind as Kind;
    let kind = statement.kind();
    let pg::VariableSetStmt {
        kind: _,
        name,
        args,
        jumble_args: _,
        is_local,
        location: _,
    } = statement;
    let name = name.to_ascii_lowercase();
    let scope = if is_local {
        SetScope::Local
    } else {
        SetScope::Session
    };
    match (kind, name.as_str(), scope) {
        (Kind::VarSetValue, ..) => {
            let values = Some(node::each(args, setting)?);
            Ok(SessionStatement::Set {
                name,
                values,
                scope,
            })
        }
        (Kind::VarSetDefault, ..) => Ok(SessionStatement::Set {
            name,
            values: None,
            scope,
        }),
        (Kind::VarSetMulti, "transaction", _) => {
            node::each(args, mode).map(SessionStatement::SetTransaction)
        }
        (Kind::VarSetMulti, "transaction snapshot", SetScope::Session) => {
            let name = node::each(args, node::constant_text)?.concat();
            Ok(SessionStatement::SetTransactionSnapshot(name))
        }
        (Kind::VarSetMulti, "session characteristics", SetScope::Session) => {
            node::each(args, mode).map(SessionStatement::SetTransactionDefaults)
        }
        (Kind::VarReset, ..) => Ok(SessionStatement::Reset(name)),
        (Kind::VarResetAll, ..) => Ok(SessionStatement::ResetAll),
        (Kind::VarSetCurrent, ..) => Err(SqlError::unsupported("SET ... FROM CURRENT")),
        (Kind::VarSetMulti | Kind::Undefined, ..) => Err(SqlError::unsupported(format!(
            "this form of SET {}",
            name.to_ascii_uppercase()
        ))),
    }
}

pub fn show(pg::VariableShowStmt { name }: pg::VariableShowStmt) -> SessionStatement {
    match name.to_ascii_lowercase() {
        name if name == "all" => SessionStatement::ShowAll,
        name => SessionStatement::Show(name),
    }
}

pub fn prepare(statement: pg::PrepareStmt, text: &str) -> Parsed<Prepare> {
    let pg::PrepareStmt {
        name,
        argtypes,
        query: _,
    } = statement;
    let types = node::each(argtypes, |ty| match ty {
        NodeEnum::TypeName(name) => expression::type_name(Some(name)),
        other => Err(node::unsupported(&other)),
    })?;
    let text = check_kept(spelling::after_as(text)?.to_owned(), parse_stored)?;
    Ok(Prepare { name, types, text })
}

pub fn execute(pg::ExecuteStmt { name, params }: pg::ExecuteStmt) -> Parsed<Execute> {
    let arguments = node::each(params, expression::expression)?;
    Ok(Execute { name, arguments })
}

pub fn deallocate(statement: pg::DeallocateStmt) -> SessionStatement {
    let pg::DeallocateStmt {
        name,
        isall,
        location: _,
    } = statement;
    if isall {
        SessionStatement::DeallocateAll
    } else {
        SessionStatement::Deallocate(name)
    }
}

pub fn discard(statement: pg::DiscardStmt) -> Parsed<Statement> {
    let target = match statement.target() {
        pg::DiscardMode::DiscardAll => Discard::All,
        pg::DiscardMode::DiscardPlans => Discard::Plans,
        pg::DiscardMode::DiscardSequences => Discard::Sequences,
        pg::DiscardMode::DiscardTemp => {
            return Ok(Statement::Definition(Box::new(
                Command::DiscardTemporary.into(),
            )));
        }
        pg::DiscardMode::Undefined => return Err(SqlError::unsupported("this form of DISCARD")),
    };
    Ok(Statement::Session(SessionStatement::Discard(target)))
}
