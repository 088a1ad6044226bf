//! Functions, procedures and aggregates; and CALL and DO.

use catalog::{ParameterMode, RoutineKind, Stability};
use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, Token};
use types::{SqlError, SqlState};

use super::{behavior, redundant_options};
use crate::ast::definition::{
    Action, Command, CreateAggregate, CreateRoutine, ParameterDefinition, RoutineBody,
    RoutineCommand, RoutineName, RoutineOption, TypeReference,
};
use crate::ast::{Expression, QualifiedName, SessionStatement, Statement};
use crate::parse::database_names::check_kept;
use crate::parse::expression::{expression, type_name};
use crate::parse::{Parsed, call, node, parse_stored, refuse, session, spelling, syntax_error};

impl From<RoutineCommand> for Command {
    fn from(command: RoutineCommand) -> Self {
        Self::Routine(command.into())
    }
}

/// `None` if it is no routine, and `Some(None)` if it may be any.
pub fn kind(object: pg::ObjectType) -> Option<Option<RoutineKind>> {
    match object {
        pg::ObjectType::ObjectFunction => Some(Some(RoutineKind::Function)),
        pg::ObjectType::ObjectProcedure => Some(Some(RoutineKind::Procedure)),
        pg::ObjectType::ObjectAggregate => Some(Some(RoutineKind::Aggregate)),
        pg::ObjectType::ObjectRoutine => Some(None),
        _ => None,
    }
}

fn invalid(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

fn qualified(words: Vec<pg::Node>) -> Parsed<QualifiedName> {
    node::qualified_name(node::each(words, node::word)?)
}

pub fn create(statement: pg::CreateFunctionStmt, text: &str) -> Parsed<Command> {
    let pg::CreateFunctionStmt {
        is_procedure,
        replace,
        funcname,
        parameters,
        return_type,
        options,
        sql_body,
    } = statement;
    let mut options = distinct_options(options)?;
    let mut take = |name| {
        options
            .extract_if(.., |it| it.0 == name)
            .next()
            .map(|it| it.1)
    };
    let language = take("language").map(node::word).transpose()?;
    let source = take("as").map(super::words).transpose()?;
    let body = match (language.as_deref(), source.as_deref(), sql_body) {
        (_, Some(_), Some(_)) => return Err(invalid("duplicate function body specified")),
        (None | Some("sql"), None, Some(_)) => {
            RoutineBody::Standard(check_kept(standard_body(text)?, parse_standard_body)?)
        }
        (None, ..) => return Err(invalid("no language specified")),
        (Some("sql"), Some([source]), None) => RoutineBody::Sql(source.clone()),
        (Some("plpgsql"), Some([source]), None) => RoutineBody::PlPgSql(source.clone()),
        (Some("sql" | "plpgsql"), Some(_), _) => return Err(invalid("only one AS item needed")),
        (Some("plpgsql"), _, Some(_)) => {
            return Err(invalid(
                "inline SQL function body only valid for language SQL",
            ));
        }
        (Some("sql" | "plpgsql"), ..) => return Err(invalid("no function body specified")),
        (Some(other), ..) => return Err(missing_language(other)),
    };
    Ok(RoutineCommand::Create(CreateRoutine {
        kind: if is_procedure {
            RoutineKind::Procedure
        } else {
            RoutineKind::Function
        },
        name: qualified(funcname)?,
        or_replace: replace,
        parameters: node::each(parameters, parameter)?,
        returns_set: return_type.as_ref().is_some_and(|it| it.setof),
        returns: return_type
            .map(|it| type_reference(pg::TypeName { setof: false, ..it }))
            .transpose()?,
        body,
        options: options.into_iter().map(option).collect::<Parsed<_>>()?,
        checks_body: true,
    })
    .into())
}

fn missing_language(name: &str) -> SqlError {
    match name {
        "c" | "internal" | "sql" => SqlError::unsupported(format!("LANGUAGE {name} here")),
        _ => SqlError::new(
            SqlState::UNDEFINED_OBJECT,
            format!("language \"{name}\" does not exist"),
        ),
    }
}

/// The end of a `CREATE FUNCTION`, from its `RETURN` or its `BEGIN ATOMIC`.
fn standard_body(statement: &str) -> Parsed<String> {
    let (tokens, mut depth, mut is_past_parameters) = (spelling::tokens(statement)?, 0, false);
    let first = tokens
        .windows(2)
        .find(|pair| match (pair[0].token(), pair[1].token()) {
            (Token::Ascii40, _) => {
                (depth, is_past_parameters) = (depth + 1, true);
                false
            }
            (Token::Ascii41, _) => {
                depth -= 1;
                false
            }
            (Token::Return, _) | (Token::BeginP, Token::Atomic) => depth == 0 && is_past_parameters,
            _ => false,
        });
    let (first, last) = node::present(first.zip(tokens.last()))?;
    Ok(statement[first[0].start as usize..last.end as usize].to_owned())
}

/// The statements of a [`RoutineBody::Standard`], whose locations count from the start of `body`.
pub fn parse_standard_body(body: &str) -> Parsed<Vec<Statement>> {
    match &spelling::tokens(body)?[..] {
        [first, ..] if first.token() == Token::Return => {
            parse_stored(&format!("SELECT{}", &body[first.end as usize..]))
        }
        [_, atomic, .., end] => {
            let start = atomic.end as usize;
            parse_stored(&(" ".repeat(start) + &body[start..end.start as usize]))
        }
        _ => node::present(None),
    }
}

fn distinct_options(options: Vec<pg::Node>) -> Parsed<Vec<(String, NodeEnum)>> {
    let mut distinct: Vec<(String, NodeEnum)> = Vec::new();
    for (name, value) in node::each(options, node::option)? {
        if name != "set" && distinct.iter().any(|it| it.0 == name) {
            return Err(redundant_options());
        }
        distinct.push((name, node::present(value)?));
    }
    Ok(distinct)
}

fn option((name, value): (String, NodeEnum)) -> Parsed<RoutineOption> {
    if let NodeEnum::VariableSetStmt(set) = value {
        return setting(set);
    }
    refuse(["support", "transform", "window"].map(|it| (it == name, "this option of a function")))?;
    let value = node::constant_text(value)?;
    let positive = || {
        let number = value
            .parse()
            .ok()
            .filter(|it: &f32| *it > 0.0 && it.is_finite());
        number.ok_or_else(|| {
            SqlError::invalid_parameter(format!("{} must be positive", name.to_uppercase()))
        })
    };
    Ok(match (&*name, &*value) {
        ("volatility", "immutable") => RoutineOption::Stability(Stability::Immutable),
        ("volatility", "stable") => RoutineOption::Stability(Stability::Stable),
        ("volatility", _) => RoutineOption::Stability(Stability::Volatile),
        ("strict", it) => RoutineOption::Strict(it == "true"),
        ("security", it) => RoutineOption::SecurityDefiner(it == "true"),
        ("leakproof", it) => RoutineOption::Leakproof(it == "true"),
        ("cost", _) => RoutineOption::Cost(positive()?),
        ("rows", _) => RoutineOption::Rows(positive()?),
        _ => parallel(value)?,
    })
}

fn parallel(safety: String) -> Parsed<RoutineOption> {
    match &*safety {
        "safe" | "restricted" | "unsafe" => Ok(RoutineOption::Parallel(safety)),
        _ => Err(syntax_error(
            "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE",
        )),
    }
}

fn setting(set: pg::VariableSetStmt) -> Parsed<RoutineOption> {
    if set.kind() == pg::VariableSetKind::VarSetCurrent {
        return Ok(RoutineOption::SetFromCurrent(set.name, String::new()));
    }
    Ok(match session::set(set)? {
        SessionStatement::Set {
            name,
            values: Some(values),
            scope: _,
        } => RoutineOption::Set(name, values),
        SessionStatement::Set { name, .. } | SessionStatement::Reset(name) => {
            RoutineOption::Reset(name)
        }
        SessionStatement::ResetAll => RoutineOption::ResetAll,
        _ => return Err(SqlError::unsupported("this form of SET on a function")),
    })
}

fn type_reference(mut name: pg::TypeName) -> Parsed<TypeReference> {
    if !name.pct_type {
        return type_name(Some(name)).map(TypeReference::Named);
    }
    let column = node::word(node::open(node::present(name.names.pop())?)?)?;
    Ok(TypeReference::OfColumn(qualified(name.names)?, column))
}

fn parameter(node: NodeEnum) -> Parsed<ParameterDefinition> {
    use pg::FunctionParameterMode::*;
    let NodeEnum::FunctionParameter(parameter) = node else {
        return Err(node::unsupported(&node));
    };
    let mode = match parameter.mode() {
        FuncParamIn | FuncParamDefault | Undefined => ParameterMode::In,
        FuncParamOut => ParameterMode::Out,
        FuncParamInout => ParameterMode::InOut,
        FuncParamVariadic => ParameterMode::Variadic,
        FuncParamTable => ParameterMode::Table,
    };
    let pg::FunctionParameter {
        name,
        arg_type,
        mode: _,
        defexpr,
        location: _,
    } = *parameter;
    Ok(ParameterDefinition {
        name,
        mode,
        ty: type_reference(node::present(arg_type)?)?,
        default: defexpr.map(|it| expression(node::open(*it)?)).transpose()?,
    })
}

pub fn create_aggregate(statement: pg::DefineStmt) -> Parsed<Command> {
    let pg::DefineStmt {
        kind: _,
        oldstyle,
        defnames,
        args,
        definition,
        if_not_exists: _,
        replace,
    } = statement;
    refuse([(oldstyle, "CREATE AGGREGATE with BASETYPE")])?;
    let [parameters, direct] = node::present(<[_; 2]>::try_from(args).ok())?;
    refuse([(
        node::constant_text(node::open(direct)?)? != "-1",
        "an ordered-set aggregate",
    )])?;
    let (mut transition, mut state, mut initial, mut finish, mut options) =
        (None, None, None, None, Vec::new());
    for (name, value) in node::each(definition, node::option)? {
        match (&*name, value) {
            ("sfunc", Some(it)) => transition = Some(super::name(it)?),
            ("finalfunc", Some(it)) => finish = Some(super::name(it)?),
            ("stype", Some(NodeEnum::TypeName(it))) => state = Some(type_reference(it)?),
            ("initcond", Some(it)) => initial = Some(node::constant_text(it)?),
            ("parallel", Some(it)) => options.push(parallel(super::name(it)?.name)?),
            _ => {
                return Err(SqlError::unsupported(format!(
                    "an aggregate's {}",
                    name.to_uppercase()
                )));
            }
        }
    }
    Ok(RoutineCommand::CreateAggregate(CreateAggregate {
        name: qualified(defnames)?,
        or_replace: replace,
        parameters: node::each(
            parameters.node.map_or(Ok(Vec::new()), node::list)?,
            parameter,
        )?,
        state: state.ok_or_else(|| invalid("aggregate stype must be specified"))?,
        transition: transition.ok_or_else(|| invalid("aggregate sfunc must be specified"))?,
        initial,
        finish,
        options,
    })
    .into())
}

pub fn name(kind: Option<RoutineKind>, node: NodeEnum) -> Parsed<RoutineName> {
    let NodeEnum::ObjectWithArgs(pg::ObjectWithArgs {
        objname,
        objargs: _,
        objfuncargs,
        args_unspecified,
    }) = node
    else {
        return Err(node::unsupported(&node));
    };
    let parameters = (!args_unspecified).then(|| node::each(objfuncargs, parameter));
    Ok(RoutineName {
        kind,
        name: qualified(objname)?,
        parameters: parameters.transpose()?,
    })
}

pub fn configure(statement: pg::AlterFunctionStmt) -> Parsed<Command> {
    let kind = kind(statement.objtype()).flatten();
    let pg::AlterFunctionStmt {
        objtype: _,
        func,
        actions,
    } = statement;
    let name = name(kind, NodeEnum::ObjectWithArgs(node::present(func)?))?;
    let options = distinct_options(actions)?.into_iter().map(option);
    Ok(RoutineCommand::Configure(name, options.collect::<Parsed<_>>()?).into())
}

pub fn alter(
    kind: Option<RoutineKind>,
    object: Option<Box<pg::Node>>,
    action: Action,
) -> Parsed<Command> {
    Ok(RoutineCommand::Alter(name(kind, node::required(object)?)?, action).into())
}

pub fn comment(kind: Option<RoutineKind>, statement: pg::CommentStmt) -> Parsed<Command> {
    let pg::CommentStmt {
        objtype: _,
        object,
        comment,
    } = statement;
    Ok(RoutineCommand::Comment(
        name(kind, node::required(object)?)?,
        node::non_empty(comment),
    )
    .into())
}

pub fn drop(kind: Option<RoutineKind>, statement: pg::DropStmt) -> Parsed<Command> {
    let pg::DropStmt {
        objects,
        remove_type: _,
        behavior: how,
        missing_ok,
        concurrent: _,
    } = statement;
    Ok(RoutineCommand::Drop {
        names: node::each(objects, |it| name(kind, it))?,
        if_exists: missing_ok,
        behavior: behavior(how),
    }
    .into())
}

pub fn call(statement: pg::CallStmt) -> Parsed<Statement> {
    let pg::CallStmt {
        funccall,
        funcexpr: _,
        outargs: _,
    } = statement;
    match call::call(*node::present(funccall)?)? {
        Expression::Call(call) => Ok(Statement::Call(call)),
        _ => node::present(None),
    }
}

pub fn anonymous_block(pg::DoStmt { args }: pg::DoStmt) -> Parsed<Statement> {
    let mut body = None;
    for (name, value) in distinct_options(args)? {
        match (&*name, node::word(value)?) {
            ("as", text) => body = Some(text),
            (_, language) if language == "plpgsql" => {}
            (_, language) => return Err(missing_language(&language)),
        }
    }
    body.map(Statement::Do)
        .ok_or_else(|| syntax_error("no inline code specified"))
}
