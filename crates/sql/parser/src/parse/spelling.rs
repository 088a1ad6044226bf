//! Where in a query's text its names stand, so that they can be replaced and the rest left as it was
//! written.

use std::ops::Range;

use pg_query::protobuf::{KeywordKind, ScanToken, Token};
use serde_json::Value as Json;
use types::identifier::quote;

use super::{Parsed, grammar_error, parse_expression, run_grammar, syntax_error};
use crate::ast::{Expression, Literal, QualifiedName};

#[derive(Debug, Default)]
pub struct Spelling {
    /// In the order of the text.
    pub mentions: Vec<(Range<usize>, Mention)>,
    /// Every name that could be a column's.
    pub words: Vec<String>,
    /// Those that could be a relation's, with no schema before them.
    pub bare_qualifiers: Vec<String>,
    /// Whether a NATURAL JOIN reads columns without naming them.
    pub has_natural_join: bool,
    pub has_star: bool,
    /// The relation before each `.*` that is spread into columns, or `None` if it could be any.
    swept: Vec<Option<String>>,
    /// The names that stand alone or before `.*`, and so could be those of whole rows.
    rows: Vec<String>,
}

impl Spelling {
    /// Whether the query takes all the columns of `source` by their places.
    pub fn sweeps(&self, source: &Source) -> bool {
        let Enclosure {
            is_swept,
            is_listed,
            joins,
        } = &source.enclosure;
        *is_swept
            || *is_listed
            || joins.iter().any(|it| self.rows.contains(it))
            || (self.swept.iter()).any(|it| it.as_ref().is_none_or(|it| it == source.called()))
    }
}

/// A relation in FROM, with its ONLY and its aliases.
#[derive(Debug, PartialEq)]
pub struct Source {
    pub name: QualifiedName,
    pub alias: Option<String>,
    pub column_aliases: Vec<String>,
    enclosure: Enclosure,
    /// Whether it is that of `TABLE name`, and so has that word before it.
    pub is_table_statement: bool,
    /// Whether it is what a statement writes, and so can have no aliases for its columns.
    pub is_target: bool,
}

impl Source {
    /// Whether a join's list of aliases names its columns by their places.
    pub fn is_listed(&self) -> bool {
        self.enclosure.is_listed
    }

    pub fn called(&self) -> &str {
        self.alias.as_ref().unwrap_or(&self.name.name)
    }
}

/// What is around a relation, within its own SELECT.
#[derive(Clone, Debug, Default, PartialEq)]
struct Enclosure {
    /// Whether a bare `*` takes its columns.
    is_swept: bool,
    /// Whether a join's list of column aliases does.
    is_listed: bool,
    /// The aliases of the joins that it is part of.
    joins: Vec<String>,
}

#[derive(Debug, PartialEq)]
pub enum Mention {
    Relation(Source),
    /// The `schema.relation` before a column's name.
    Qualifier(QualifiedName),
    Type(QualifiedName),
    /// A quoted literal that is read as a `regclass`.
    Literal(String),
}

pub fn spelling(query: &str) -> Parsed<Spelling> {
    super::elsewhere_if_long(query, read_spelling)
}

/// Likewise, for each statement of a `BEGIN ATOMIC` or `RETURN` body.
pub fn spelling_of_body(body: &str) -> Parsed<Vec<Spelling>> {
    super::elsewhere_if_long(body, |body| {
        const HEADING: &str = "CREATE FUNCTION f() ";
        let text = format!("{HEADING}{body}");
        let (tree, tokens) = (tree_of(&text)?, tokens(&text)?);
        let whole = &tree["stmts"][0]["stmt"]["node"]["CreateFunctionStmt"]["sql_body"];
        let list = whole["node"]["List"]["items"][0]["node"]["List"]["items"].as_array();
        let statements = list.map_or(std::slice::from_ref(whole), |it| it);
        let mut all = Vec::from_iter(statements.iter().map(|it| spelling_in(it, &tokens)));
        for (span, _) in all.iter_mut().flat_map(|it| &mut it.mentions) {
            *span = span.start - HEADING.len()..span.end - HEADING.len();
        }
        Ok(all)
    })
}

pub(super) fn tree_of(query: &str) -> Parsed<Json> {
    serde_json::to_value(&run_grammar(query)?.protobuf).map_err(|it| syntax_error(it.to_string()))
}

fn read_spelling(query: &str) -> Parsed<Spelling> {
    Ok(spelling_in(&tree_of(query)?, &tokens(query)?))
}

fn spelling_in(tree: &Json, tokens: &[ScanToken]) -> Spelling {
    let mut reader = Reader {
        tokens,
        common_tables: Vec::new(),
        enclosure: Enclosure::default(),
        spelling: Spelling::default(),
    };
    reader.read(tree);
    let mut spelling = reader.spelling;
    spelling.mentions.sort_by_key(|(span, _)| span.start);
    spelling.mentions.dedup();
    spelling
}

/// Where each quoted literal of `query` stands, and the text that it quotes.
pub fn quoted_literals(query: &str) -> Parsed<Vec<(Range<usize>, String)>> {
    let mut literals = Vec::new();
    for token in tokens(query)? {
        let span = token.start as usize..token.end as usize;
        if matches!(token.token(), Token::Sconst | Token::Usconst)
            && let Some(written) = query.get(span.clone())
            && let Ok(Expression::Literal(Literal::String(text))) = parse_expression(written)
        {
            literals.push((span, text));
        }
    }
    Ok(literals)
}

/// For each output of `query` that begins at one of `starts`, where its `*` stands. An alias that
/// follows one means nothing, and is taken in.
pub fn stars_after(
    query: &str,
    starts: impl Iterator<Item = usize>,
) -> Parsed<Vec<Option<Range<usize>>>> {
    let tokens = tokens(query)?;
    let span = |start: usize| {
        let rest = &tokens[tokens.partition_point(|it| (it.start as usize) < start)..];
        let mut depth = 0;
        let star = rest.iter().position(|it| {
            match it.token() {
                Token::Ascii40 | Token::Ascii91 => depth += 1,
                Token::Ascii41 | Token::Ascii93 => depth -= 1,
                _ => {}
            }
            depth == 0 && it.token() == Token::Ascii42
        })?;
        let alias = match rest.get(star + 1) {
            Some(next) if next.token() == Token::As => 2,
            next => usize::from(next.is_some_and(is_bare_alias)),
        };
        Some(rest[star].start as usize..rest.get(star + alias)?.end as usize)
    };
    Ok(starts.map(span).collect())
}

/// Of the token that follows an output. Nearly any keyword may be an alias, if it begins no clause.
fn is_bare_alias(token: &ScanToken) -> bool {
    use Token::*;
    match token.token() {
        Ident | Uident => true,
        From | Into | Where | GroupP | Having | Window | Union | Intersect | Except | Order
        | Limit | Offset | Fetch | For | With => false,
        _ => token.keyword_kind() != KeywordKind::NoKeyword,
    }
}

/// A plain SELECT from one relation, with other names for its outputs: an old and a new one for each.
/// `None` if it is no such query, or has a `*`.
pub fn with_outputs_named(query: &str, names: &[(&str, &str)]) -> Option<String> {
    let tree = super::elsewhere_if_long(query, tree_of).ok()?;
    let (select, tokens) = (
        &tree["stmts"][0]["stmt"]["node"]["SelectStmt"],
        tokens(query).ok()?,
    );
    let outputs = Vec::from_iter(nodes(&select["target_list"], "ResTarget"));
    if outputs.len() != names.len() || outputs.iter().any(|it| star_in(&it["val"]).is_some()) {
        return None;
    }
    let relation = token_at(&tokens, nodes(&select["from_clause"], "RangeVar").next()?)?;
    let from = (tokens[..relation].iter()).rposition(|it| it.token() == Token::From)?;
    let mut edits = Vec::new();
    for (place, (output, (old, new))) in outputs.iter().zip(names).enumerate() {
        let after = match outputs.get(place + 1) {
            Some(next) => token_at(&tokens, next)? - 1,
            None => from,
        };
        let mut last = after - 1;
        if text(&output["name"]).is_some() {
            last -= 1 + usize::from(tokens[last - 1].token() == Token::As);
        }
        let alias = tokens[last].end as usize..tokens[after - 1].end as usize;
        edits.extend((old != new).then(|| (alias, format!(" AS {} ", quote(new)))));
    }
    // A bare name in ORDER BY means an output if it can.
    for by in nodes(&select["sort_clause"], "SortBy") {
        let column = &by["node"]["node"]["ColumnRef"];
        let ([name], true) = (&words(&column["fields"])[..], column["fields"][1].is_null()) else {
            continue;
        };
        let key = match names.iter().position(|(old, _)| old == name) {
            Some(place) => (place + 1).to_string(),
            None if names.iter().any(|(_, new)| new == name) => {
                format!("COALESCE({})", quote(name))
            }
            None => continue,
        };
        let token = &tokens[token_at(&tokens, column)?];
        edits.push((token.start as usize..token.end as usize, format!(" {key} ")));
    }
    let mut named = query.to_owned();
    for (span, text) in edits.into_iter().rev() {
        let is_parted = |next: Option<char>| next.is_none_or(|it| it.is_whitespace() || it == ',');
        let text = match is_parted(query[span.end..].chars().next()) {
            true => text.trim_end(),
            false => &text,
        };
        let text = match is_parted(query[..span.start].chars().next_back()) {
            true => text.trim_start(),
            false => text,
        };
        named.replace_range(span, text);
    }
    Some(named)
}

/// What follows the first AS of `statement` that is outside parentheses.
pub fn after_as(statement: &str) -> Parsed<&str> {
    let tokens = tokens(statement)?;
    let mut depth = 0;
    let mut rest = tokens.iter().skip_while(|it| {
        depth += i32::from(it.token() == Token::Ascii40) - i32::from(it.token() == Token::Ascii41);
        depth > 0 || it.token() != Token::As
    });
    let span = rest.nth(1).zip(tokens.last());
    let text =
        span.and_then(|(first, last)| statement.get(first.start as usize..last.end as usize));
    text.ok_or_else(|| syntax_error("incomplete statement"))
}

/// `query`, less any `WITH DATA` or `WITH NO DATA` at its end.
pub(super) fn before_with_data(query: &str) -> Parsed<&str> {
    let tokens = tokens(query)?;
    let last = Vec::from_iter(tokens.iter().rev().take(3).map(ScanToken::token));
    let spare = match last[..] {
        [Token::DataP, Token::With, ..] => 2,
        [Token::DataP, Token::No, Token::With] => 3,
        _ => 0,
    };
    let end = tokens
        .iter()
        .nth_back(spare)
        .and_then(|it| query.get(..it.end as usize));
    end.ok_or_else(|| syntax_error("incomplete statement"))
}

pub(super) fn last_token_but_one(statement: &str) -> Parsed<Option<Token>> {
    Ok(tokens(statement)?.iter().nth_back(1).map(ScanToken::token))
}

pub(super) fn tokens(text: &str) -> Parsed<Vec<ScanToken>> {
    let mut tokens =
        super::elsewhere_if_long(text, |it| pg_query::scan_tokens(it).map_err(grammar_error))?;
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
    // `U&"d!0061t" UESCAPE '!'` is one name.
    let mut is_escape_due = false;
    tokens.dedup_by(|next, kept| {
        let is_unicode = matches!(kept.token(), Token::Uident | Token::Usconst);
        let was_due = is_escape_due;
        is_escape_due = is_unicode && !was_due && next.token() == Token::Uescape;
        if was_due || is_escape_due {
            kept.end = next.end;
        }
        was_due || is_escape_due
    });
    Ok(tokens)
}

/// Walks the grammar's tree without knowing most of its nodes.
struct Reader<'t> {
    tokens: &'t [ScanToken],
    /// Those in scope, which hide relations.
    common_tables: Vec<String>,
    enclosure: Enclosure,
    spelling: Spelling,
}

impl Reader<'_> {
    fn read(&mut self, node: &Json) {
        let (outer, around) = (self.common_tables.len(), self.enclose(node));
        self.read_with(&node["with_clause"]);
        for item in node.as_array().into_iter().flatten() {
            self.read(item);
        }
        for (field, part) in node.as_object().into_iter().flatten() {
            match field.as_str() {
                "with_clause" | "locking_clause" => continue,
                "RangeVar" => self.note_relation(part, false),
                "relation" => self.note_relation(part, true),
                "ColumnRef" => self.note_column(part),
                "FuncCall" => self.note_call(part),
                "TypeCast" => self.note_cast(part),
                "sval" => self.spelling.words.extend(part.as_str().map(str::to_owned)),
                "ColumnDef" => self.note_type(&part["type_name"]),
                "is_natural" => self.spelling.has_natural_join |= part == true,
                "AStar" => self.spelling.has_star = true,
                "ResTarget" => {
                    (self.spelling.swept).extend(star_in(&part["val"]).filter(Option::is_some))
                }
                "RowExpr" => {
                    let values = part["args"].as_array().into_iter().flatten();
                    self.spelling.swept.extend(values.filter_map(star_in));
                }
                "AIndirection" if nodes(&part["indirection"], "AStar").next().is_some() => {
                    self.spelling.swept.push(None)
                }
                _ => {}
            }
            self.read(part);
        }
        self.common_tables.truncate(outer);
        if let Some(around) = around {
            self.enclosure = around;
        }
    }

    /// Enters `node`, if it is a SELECT or a join with an alias, and returns what was around it.
    fn enclose(&mut self, node: &Json) -> Option<Enclosure> {
        let inside = if let Some(outputs) = node.get("target_list") {
            // The `*` of `TABLE t` stands nowhere, and is seen to with its relation.
            let is_star = |it: &Json| it["location"] != -1 && star_in(&it["val"]) == Some(None);
            Enclosure {
                is_swept: nodes(outputs, "ResTarget").any(is_star),
                is_listed: false,
                joins: Vec::new(),
            }
        } else {
            let alias = &node["JoinExpr"]["alias"];
            let name = text(&alias["aliasname"])?;
            Enclosure {
                is_swept: self.enclosure.is_swept,
                is_listed: self.enclosure.is_listed || !alias["colnames"][0].is_null(),
                joins: [&self.enclosure.joins[..], &[name]].concat(),
            }
        };
        Some(std::mem::replace(&mut self.enclosure, inside))
    }

    fn read_with(&mut self, with: &Json) {
        let tables = with["ctes"].as_array().into_iter().flatten();
        let tables = tables.map(|it| &it["node"]["CommonTableExpr"]);
        if with["recursive"] == true {
            (self.common_tables).extend(tables.clone().filter_map(|it| text(&it["ctename"])));
        }
        for table in tables {
            self.read(table);
            self.common_tables.extend(text(&table["ctename"]));
        }
    }

    fn note_relation(&mut self, relation: &Json, is_target: bool) {
        let (schema, name) = (text(&relation["schemaname"]), text(&relation["relname"]));
        let is_hidden =
            |it: &String| !is_target && schema.is_none() && self.common_tables.contains(it);
        let Some(name) = name.filter(|it| !is_hidden(it)) else {
            return;
        };
        let Some(Range { start, mut end }) = self.name_at(relation, 1 + schema.iter().count())
        else {
            return;
        };
        let mut source = Source {
            name: QualifiedName { schema, name },
            alias: text(&relation["alias"]["aliasname"]),
            column_aliases: words(&relation["alias"]["colnames"]),
            enclosure: self.enclosure.clone(),
            is_table_statement: false,
            is_target,
        };
        let kind = |place: usize| self.tokens.get(place).map(ScanToken::token);
        let before = |place: usize| kind(place.wrapping_sub(1));
        let start = match (before(start.wrapping_sub(1)), before(start)) {
            (_, Some(Token::Only)) => start - 1,
            (Some(Token::Only), Some(Token::Ascii40)) => {
                end += 1;
                start - 2
            }
            _ => {
                end += usize::from(kind(end) == Some(Token::Ascii42));
                start
            }
        };
        if before(start) == Some(Token::Table) {
            source.is_table_statement = true;
            return self.note(Some(start - 1..end), Mention::Relation(source));
        }
        if source.alias.is_some() {
            end += 1 + usize::from(kind(end) == Some(Token::As));
        }
        if !source.column_aliases.is_empty() {
            end += 1 + 2 * source.column_aliases.len();
        }
        self.note(Some(start..end), Mention::Relation(source));
    }

    fn note_column(&mut self, column: &Json) {
        let words = words(&column["fields"]);
        if let [name] = &words[..] {
            self.spelling.rows.push(name.clone());
        }
        if column["fields"][2].is_null() {
            self.spelling.bare_qualifiers.extend(words.first().cloned());
        } else if let [schema, name, ..] = &words[..] {
            let (schema, name) = (Some(schema.clone()), name.clone());
            self.note(
                self.name_at(column, 2),
                Mention::Qualifier(QualifiedName { schema, name }),
            );
        }
    }

    fn note_call(&mut self, call: &Json) {
        let name = words(&call["funcname"]).pop();
        if matches!(name.as_deref(), Some("nextval" | "currval" | "setval")) {
            self.note_literal(&call["args"][0]);
        }
    }

    fn note_cast(&mut self, cast: &Json) {
        match words(&cast["type_name"]["names"]).last() {
            Some(name) if name == "regclass" => self.note_literal(&cast["arg"]),
            _ => self.note_type(&cast["type_name"]),
        }
    }

    fn note_type(&mut self, ty: &Json) {
        let mut names = words(&ty["names"]);
        let tokens = self.name_at(ty, names.len());
        if let (Some(name), schema) = (names.pop(), names.pop()) {
            self.note(tokens, Mention::Type(QualifiedName { schema, name }))
        }
    }

    fn note_literal(&mut self, argument: &Json) {
        let constant = &argument["node"]["AConst"];
        if let Some(literal) = text(&constant["val"]["Sval"]["sval"]) {
            self.note(self.name_at(constant, 1), Mention::Literal(literal));
        }
    }

    /// The tokens of a name that begins at `node`: so many parts, with dots between them.
    fn name_at(&self, node: &Json, parts: usize) -> Option<Range<usize>> {
        token_at(self.tokens, node).map(|first| first..first + (2 * parts).saturating_sub(1))
    }

    fn note(&mut self, tokens: Option<Range<usize>>, mention: Mention) {
        let tokens = tokens
            .and_then(|it| self.tokens.get(it))
            .unwrap_or_default();
        if let Some((first, last)) = tokens.first().zip(tokens.last()) {
            let span = first.start as usize..last.end as usize;
            self.spelling.mentions.push((span, mention));
        }
    }
}

/// The place of the token with which `node` begins.
fn token_at(tokens: &[ScanToken], node: &Json) -> Option<usize> {
    let location = node["location"].as_i64()?;
    tokens
        .binary_search_by_key(&location, |it| it.start.into())
        .ok()
}

/// Those of a list's nodes that are of this kind.
fn nodes<'j>(list: &'j Json, kind: &'j str) -> impl Iterator<Item = &'j Json> {
    let items = list.as_array().into_iter().flatten();
    items.filter_map(move |it| it["node"].get(kind))
}

/// If `value` is `*` or `relation.*`, the name of that relation.
fn star_in(value: &Json) -> Option<Option<String>> {
    let fields = &value["node"]["ColumnRef"]["fields"];
    nodes(fields, "AStar").next().map(|_| words(fields).pop())
}

fn words(list: &Json) -> Vec<String> {
    let items = list.as_array().into_iter().flatten();
    items
        .filter_map(|it| text(&it["node"]["String"]["sval"]))
        .collect()
}

fn text(field: &Json) -> Option<String> {
    field
        .as_str()
        .filter(|it| !it.is_empty())
        .map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_common_table_hides_a_relation_only_where_it_is_in_scope() {
        let query = "WITH t AS (SELECT 's'::regclass FROM t) SELECT a::mood FROM t, shop . t u";
        let mentions = spelling(query).unwrap().mentions.into_iter();
        let spans: Vec<_> = mentions.map(|(span, _)| &query[span]).collect();
        assert_eq!(spans, ["'s'", "t", "mood", "shop . t u"]);
    }

    #[test]
    fn a_query_is_cut_out_of_its_statement_without_the_comments_around_it() {
        let statement = "CREATE VIEW v (\"as\") AS /* why */ SELECT 1 AS one -- done";
        assert_eq!(after_as(statement), Ok("SELECT 1 AS one"));
    }
}
