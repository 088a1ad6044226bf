//! From text to [`Statement`]s, by way of PostgreSQL's own grammar.
//!
//! Only this module knows `pg_query`. It takes every node apart field by field, never with `..`,
//! so a clause is either carried into our tree or refused by name; a new field in a later grammar
//! is a compile error.
//!
//! The grammar checks its own stack, and hands over no tree deeper than 10,000 nodes. Decoding one
//! that deep takes some megabytes of stack, which the host's threads have. Ours is then kept within
//! [`MAX_NESTING`]. Lists are flat, so AND, OR, IN and VALUES may be very long.

mod call;
mod composite;
mod copies;
mod copy;
mod cursor;
mod database_names;
mod definition;
mod dialect;
mod explain;
mod expression;
mod from;
mod merge;
mod nesting;
mod node;
mod plpgsql;
mod position;
mod select;
mod session;
pub mod spelling;
mod upkeep;
mod window;
mod write;

use std::ops::Range;

use base::effort;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{SqlError, SqlState};

pub use self::database_names::{may_name_its_database, without_database};
pub use self::definition::routine::parse_standard_body;
pub use self::dialect::as_it_was_meant;
pub use self::nesting::MAX_NESTING;
use self::nesting::too_deep;
pub use self::plpgsql::parse_plpgsql;
use crate::Wording;
use crate::ast::{SessionStatement, Statement, TypeName};

/// While it is being parsed, a text takes a kilobyte or more for each of its tokens.
const MAX_TOKENS: usize = 2_000_000;
/// The lexer cannot be cancelled, so it may read a text only this many times over,
const MAX_REREADS: usize = 128;
/// and this much more, which allows one run of some thousands of operators.
const SPARE_REREAD_BYTES: usize = 1 << 22;

const EFFORT_FOR_A_BYTE: usize = 256;
/// The most that is parsed on the caller's thread in the middle of a statement.
const MAX_SHORT_BYTES: usize = 8 << 10;
/// About what a byte of the densest text without copies takes in the tree.
const MAX_COPIED_FOR_A_BYTE: usize = 1024;

type Parsed<T> = Result<T, SqlError>;

/// Every statement in `text`, or the first reason why one cannot be run.
pub fn parse(text: &str) -> Parsed<Vec<Statement>> {
    check_cost(text)?;
    Ok(parse_respelled(text, &dialect::respelled(text))?.0)
}

/// [`parse`], for a client's text: beside the statements, how logs and views show each.
pub fn parse_with_wordings(written: &str) -> Parsed<(Vec<Statement>, Vec<Wording>)> {
    check_cost(written)?;
    let text = &*dialect::respelled(written);
    let (statements, places) = parse_respelled(written, text)?;
    if statements.is_empty() {
        return Ok(Default::default());
    }
    let tokens = effort::on_thread_stack(|| pg_query::scan_tokens(text)).map_err(grammar_error)?;
    Ok((
        statements,
        Wording::of_each(written, text, &tokens, &places),
    ))
}

/// The statements of `text`, which is what was `written` in the grammar's spelling, and where in `text` each lies.
fn parse_respelled(written: &str, text: &str) -> Parsed<(Vec<Statement>, Vec<Range<usize>>)> {
    let tree = run_grammar(text).map_err(|mut error| {
        // A place in another spelling would point the client at the wrong word.
        if text == written && error.state == SqlState::SYNTAX_ERROR {
            error.position = effort::on_thread_stack(|| position::of_error(text));
        }
        hide_password(error, text)
    })?;
    let statements = tree.protobuf.stmts.into_iter();
    let convert = |raw| {
        let pg::RawStmt {
            stmt,
            stmt_location,
            stmt_len,
        } = raw;
        let start = stmt_location as usize;
        // The last statement has no length, unless a semicolon ends it.
        let place = match stmt_len {
            0 => start..text.len(),
            _ => start..start + stmt_len as usize,
        };
        Ok((
            statement(node::required(stmt)?, &text[place.clone()])?,
            place,
        ))
    };
    statements.map(convert).collect()
}

/// [`parse`], for a text that a running statement has come upon, such as a view's.
pub fn parse_stored(text: &str) -> Parsed<Vec<Statement>> {
    elsewhere_if_long(text, parse).map_err(|mut error| {
        // The client would look for it in its own statement.
        error.position = None;
        error
    })
}

/// The grammar can take a thousand times a text's length in memory, so longer ones take turns.
const MAX_SIDE_BY_SIDE_BYTES: usize = 32 << 10;

/// The grammar cannot pause, so a long text is read off the thread.
fn elsewhere_if_long<T: Send + 'static>(text: &str, read: fn(&str) -> T) -> T {
    if text.len() <= MAX_SHORT_BYTES {
        return read(text);
    }
    let text = text.to_owned();
    match text.len() <= MAX_SIDE_BY_SIDE_BYTES {
        true => effort::elsewhere(move || read(&text)),
        false => effort::elsewhere_alone(move || read(&text)),
    }
}

/// A type's name, written alone.
pub fn parse_type_name(text: &str) -> Parsed<TypeName> {
    if text.len() > MAX_SHORT_BYTES {
        let message = format!("a type's name may take at most {MAX_SHORT_BYTES} bytes");
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
    }
    // A routine's signature may have any number of types.
    effort::pause();
    if check_cost(text)? > MAX_COPIED_FOR_A_BYTE * text.len() {
        return Err(syntax_error(format!("invalid type name \"{text}\"")));
    }
    let tree = run_grammar(&format!("DROP TYPE {text}"))?;
    let statements = tree.protobuf.stmts;
    if let Ok([statement]) = <[_; 1]>::try_from(statements)
        && let NodeEnum::DropStmt(drop) = node::required(statement.stmt)?
        && let Ok([name]) = <[_; 1]>::try_from(drop.objects)
        && let NodeEnum::TypeName(name) = node::open(name)?
    {
        return expression::type_name(Some(name));
    }
    Err(syntax_error(format!("invalid type name \"{text}\"")))
}

/// One expression, from text that Ledgerline itself has written.
pub fn parse_expression(text: &str) -> Parsed<crate::ast::Expression> {
    elsewhere_if_long(text, read_expression)
}

fn read_expression(text: &str) -> Parsed<crate::ast::Expression> {
    let tree = run_grammar(&format!("SELECT WHERE {text}"))?;
    match node::required(node::present(tree.protobuf.stmts.into_iter().next())?.stmt)? {
        NodeEnum::SelectStmt(select) => {
            expression::expression(node::required(select.where_clause)?)
        }
        other => Err(node::unsupported(&other)),
    }
}

fn run_grammar(text: &str) -> Parsed<pg_query::ParseResult> {
    effort::spend(EFFORT_FOR_A_BYTE * text.len());
    let run = || pg_query::parse(text, pg_query::ParserOptions::DEFAULT);
    effort::on_thread_stack(run).map_err(grammar_error)
}

/// Whether parsing `text` costs far more than its length suggests.
pub fn is_inflated(text: &str) -> bool {
    copied_bytes(text) > MAX_COPIED_FOR_A_BYTE * text.len()
}

/// The memory that parsing `text` takes beyond what its [`Census`](crate::Census) says.
pub fn copied_bytes(text: &str) -> usize {
    // A text that is refused never reaches the grammar.
    check_cost(text).unwrap_or(0)
}

/// Refuses a text on which the grammar would spend too much time or memory. Otherwise returns how
/// much of its tree the grammar will copy.
fn check_cost(text: &str) -> Parsed<usize> {
    let refusal = |message| SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message);
    let census = crate::Census::of(text);
    if census.tokens > MAX_TOKENS {
        let message = format!("statement has more than {MAX_TOKENS} tokens");
        return Err(refusal(message).with_hint("Use COPY for bulk data."));
    }
    if census.reread_bytes > MAX_REREADS * text.len() + SPARE_REREAD_BYTES {
        let message = "statement has too long a run of operator characters".to_owned();
        return Err(refusal(message).with_hint("Break it up with spaces."));
    }
    copies::check(text)
}

fn grammar_error(error: pg_query::Error) -> SqlError {
    match error {
        pg_query::Error::Parse(message) => {
            let signs_of_depth = [
                "stack depth limit",
                "memory exhausted",
                "parse tree is nested",
            ];
            if signs_of_depth.iter().any(|sign| message.starts_with(sign)) {
                too_deep()
            } else if let Some(feature) = message.strip_suffix(" not yet implemented") {
                SqlError::unsupported(feature)
            } else if message.starts_with("frame ") {
                SqlError::new(SqlState::WINDOWING_ERROR, message)
            } else {
                syntax_error(message)
            }
        }
        other => syntax_error(other.to_string()),
    }
}

/// The grammar quotes the text at which it failed, which must not be a password.
fn hide_password(mut error: SqlError, text: &str) -> SqlError {
    let text = text.to_ascii_lowercase();
    let names_a_role = ["role", "user", "group"]
        .iter()
        .any(|word| text.contains(word));
    let changes_it = ["create", "alter"].iter().any(|word| text.contains(word));
    let quotation = [" at or near ", " \""]
        .iter()
        .find_map(|it| error.message.find(it));
    if let Some(quotation) = quotation
        && names_a_role
        && changes_it
        && text.contains("password")
    {
        error.message.truncate(quotation);
    }
    error
}

fn statement(node: NodeEnum, text: &str) -> Parsed<Statement> {
    Ok(match node {
        NodeEnum::SelectStmt(mut select) => match select.into_clause.take() {
            None => Statement::Select(Box::new(select::query(*select)?)),
            Some(into) => Statement::Definition(Box::new(definition::select_into(*select, *into)?)),
        },
        NodeEnum::InsertStmt(insert) => Statement::Insert(Box::new(write::insert(*insert)?)),
        NodeEnum::UpdateStmt(update) => Statement::Update(Box::new(write::update(*update)?)),
        NodeEnum::MergeStmt(merge) => Statement::Merge(Box::new(merge::merge(*merge)?)),
        NodeEnum::DeleteStmt(delete) => Statement::Delete(Box::new(write::delete(*delete)?)),
        NodeEnum::ConstraintsSetStmt(set) => {
            Statement::SetConstraints(write::set_constraints(set)?)
        }
        NodeEnum::ExplainStmt(it) => Statement::Explain(Box::new(explain::explain(*it, text)?)),
        NodeEnum::CallStmt(call) => definition::routine::call(*call)?,
        NodeEnum::DoStmt(block) => definition::routine::anonymous_block(block)?,
        NodeEnum::CopyStmt(copy) => copy::copy(*copy)?,
        NodeEnum::DeclareCursorStmt(declare) => Statement::Declare(cursor::declare(*declare)?),
        NodeEnum::FetchStmt(fetch) => Statement::Cursor(cursor::fetch(fetch)?),
        NodeEnum::ClosePortalStmt(close) => Statement::Cursor(cursor::close(close)),
        NodeEnum::VacuumStmt(vacuum) => upkeep::vacuum(vacuum)?,
        NodeEnum::TransactionStmt(control) => Statement::Session(session::transaction(control)?),
        NodeEnum::VariableSetStmt(set) => Statement::Session(session::set(set)?),
        NodeEnum::VariableShowStmt(show) => Statement::Session(session::show(show)),
        NodeEnum::PrepareStmt(prepare) => Statement::Prepare(session::prepare(*prepare, text)?),
        NodeEnum::ExecuteStmt(execute) => Statement::Execute(session::execute(execute)?),
        NodeEnum::DeallocateStmt(deallocate) => Statement::Session(session::deallocate(deallocate)),
        NodeEnum::ListenStmt(it) => Statement::Session(SessionStatement::Listen(it.conditionname)),
        NodeEnum::UnlistenStmt(it) => {
            let channel = Some(it.conditionname).filter(|it| !it.is_empty());
            Statement::Session(SessionStatement::Unlisten(channel))
        }
        NodeEnum::NotifyStmt(it) => Statement::Notify {
            channel: it.conditionname,
            payload: it.payload,
        },
        NodeEnum::DiscardStmt(discard) => session::discard(discard)?,
        other => Statement::Definition(Box::new(definition::definition(other, text)?)),
    })
}

fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

/// Refuses the first of these clauses that is present.
fn refuse<const N: usize>(clauses: [(bool, &str); N]) -> Parsed<()> {
    match clauses.into_iter().find(|(present, _)| *present) {
        Some((_, feature)) => Err(SqlError::unsupported(feature)),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(text: &str) -> SqlError {
        parse(text).expect_err("it parsed")
    }

    /// Half of what the host gives a thread.
    fn with_a_large_stack(test: fn()) {
        let thread = std::thread::Builder::new().stack_size(32 << 20);
        thread.spawn(test).unwrap().join().unwrap();
    }

    #[test]
    fn a_run_of_operators_that_the_lexer_would_take_hours_over_is_refused_unless_quoted() {
        for run in ["+", "+-", "/*"].map(|it| it.repeat(900_000)) {
            for before in ["SELECT 1", "SELECT E'a'\n'b'"] {
                let refusal = refusal(&format!("{before} {run} 1"));
                assert_eq!(refusal.state, SqlState::STATEMENT_TOO_COMPLEX);
            }
            assert!(parse(&format!("SELECT '{run}', $${run}$$")).is_ok());
        }
    }

    #[test]
    fn a_chain_of_operators_may_be_long() {
        with_a_large_stack(|| {
            parse(&format!("SELECT 'a'{}", " || 'b'".repeat(MAX_NESTING - 2))).unwrap();
        });
    }

    #[test]
    fn no_depth_of_nesting_overflows_the_stack() {
        with_a_large_stack(refuse_what_is_too_deep);
    }

    fn refuse_what_is_too_deep() {
        for depth in [
            MAX_NESTING + 1,
            1_000,
            1_600,
            2_400,
            3_300,
            4_990,
            5_000,
            20_000,
            100_000,
        ] {
            let chains = [
                ("1", " + 1"),
                ("1", "::int"),
                ("1", " UNION SELECT 1"),
                ("1 FROM t", " CROSS JOIN t"),
            ];
            let chains =
                chains.map(|(start, link)| format!("SELECT {start}{}", link.repeat(depth)));
            let nests = [
                ("abs(", ")"),
                ("NOT ", ""),
                ("(SELECT ", ")"),
                ("CASE WHEN ", " THEN 1 END"),
            ];
            let nests = nests.map(|(open, close)| {
                format!("SELECT {}1{}", open.repeat(depth), close.repeat(depth))
            });
            for text in chains.iter().chain(&nests) {
                let state = refusal(text).state;
                assert_eq!(
                    state,
                    SqlState::STATEMENT_TOO_COMPLEX,
                    "{depth} of {}",
                    &text[..40]
                );
            }
        }
        let parentheses = format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000));
        assert_eq!(refusal(&parentheses).state, SqlState::STATEMENT_TOO_COMPLEX);
    }

    #[test]
    fn lists_may_be_long() {
        let lists = [
            ("SELECT true", " AND true", ""),
            ("SELECT true", " OR a = 1", ""),
            ("SELECT 1 IN (1", ", 1", ")"),
            ("INSERT INTO t VALUES (1)", ", (1)", ""),
        ];
        for (start, item, end) in lists {
            parse(&format!("{start}{}{end}", item.repeat(20_000))).unwrap();
        }
    }

    #[test]
    fn no_error_and_no_tree_shows_a_password() {
        for rest in [
            "hunter2",
            "'hunter2",
            "'x' hunter2",
            "'x' 'hunter2'",
            "'hunter2' LOGIN LOGIN",
        ] {
            let error = refusal(&format!("ALTER ROLE teller PASSWORD {rest}"));
            assert!(!format!("{error:?}").contains("hunter2"), "{error:?}");
        }
        let tree = parse("CREATE USER teller PASSWORD 'hunter2'").unwrap();
        assert!(!format!("{tree:?}").contains("hunter2"));
    }

    #[test]
    fn a_refusal_names_what_is_missing() {
        let refusals = [
            (
                "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
                "ALTER TABLE .. ENABLE ROW SECURITY is not supported",
            ),
            ("DROP COLLATION c", "DROP COLLATION is not supported"),
        ];
        for (text, message) in refusals {
            assert_eq!(refusal(text).message, message);
        }
    }
}
