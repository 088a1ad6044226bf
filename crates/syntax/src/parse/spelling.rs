//! Where in a query's text its names stand, so that they can be replaced and the rest left as it was
//! written.

use std::ops::Range;

use pg_query::protobuf::{ScanToken, Token};
use serde_json::Value as Json;

use super::{Parsed, grammar_error, parse_expression, run_grammar, syntax_error};
use crate::ast::{Expression, Literal, QualifiedName};

#[derive(Debug, Default)]
pub struct Spelling {
    /// In the order of the text.
    pub mentions: Vec<(Range<usize>, Mention)>,
    /// Every name that could be a column's.
    pub words: Vec<String>,
    /// Whether it takes columns without naming them, as `*` and NATURAL JOIN do.
    pub is_sweeping: bool,
}

#[derive(Debug, PartialEq)]
pub enum Mention {
    /// A relation in FROM, with its ONLY and its alias, but not the aliases of its columns.
    Relation(QualifiedName, Option<String>),
    /// `TABLE name`
    Table(QualifiedName),
    /// The `schema.relation` before a column's name.
    Qualifier(QualifiedName),
    Type(QualifiedName),
    /// A quoted literal that is read as a `regclass`.
    Literal(String),
}

pub fn spelling(query: &str) -> Parsed<Spelling> {
    super::elsewhere_if_long(query, read_spelling)
}

fn read_spelling(query: &str) -> Parsed<Spelling> {
    let tree = run_grammar(query)?;
    let tree = serde_json::to_value(&tree.protobuf).map_err(|it| syntax_error(it.to_string()))?;
    let mut reader = Reader {
        tokens: tokens(query)?,
        common_tables: Vec::new(),
        spelling: Spelling::default(),
    };
    reader.read(&tree);
    let mut spelling = reader.spelling;
    spelling.mentions.sort_by_key(|(span, _)| span.start);
    spelling.mentions.dedup();
    Ok(spelling)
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

fn tokens(text: &str) -> Parsed<Vec<ScanToken>> {
    let mut tokens =
        super::elsewhere_if_long(text, |it| pg_query::scan_tokens(it).map_err(grammar_error))?;
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
    Ok(tokens)
}

/// Walks the grammar's tree without knowing most of its nodes.
struct Reader {
    tokens: Vec<ScanToken>,
    /// Those in scope, which hide relations.
    common_tables: Vec<String>,
    spelling: Spelling,
}

impl Reader {
    fn read(&mut self, node: &Json) {
        let outer = self.common_tables.len();
        self.read_with(&node["with_clause"]);
        for item in node.as_array().into_iter().flatten() {
            self.read(item);
        }
        for (field, part) in node.as_object().into_iter().flatten() {
            match field.as_str() {
                "with_clause" | "locking_clause" => continue,
                "RangeVar" => self.note_relation(part),
                "ColumnRef" => self.note_column(part),
                "FuncCall" => self.note_call(part),
                "TypeCast" => self.note_cast(part),
                "sval" => self.spelling.words.extend(part.as_str().map(str::to_owned)),
                "AStar" => self.spelling.is_sweeping = true,
                "is_natural" => self.spelling.is_sweeping |= part == true,
                "colnames" => self.spelling.is_sweeping |= !part[0].is_null(),
                _ => {}
            }
            self.read(part);
        }
        self.common_tables.truncate(outer);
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

    fn note_relation(&mut self, relation: &Json) {
        let (schema, name) = (text(&relation["schemaname"]), text(&relation["relname"]));
        let Some(name) = name.filter(|it| schema.is_some() || !self.common_tables.contains(it))
        else {
            return;
        };
        let Some(Range { start, mut end }) = self.name_at(relation, 1 + schema.iter().count())
        else {
            return;
        };
        let (name, alias) = (
            QualifiedName { schema, name },
            text(&relation["alias"]["aliasname"]),
        );
        let kind = |place: usize| self.tokens.get(place).map(ScanToken::token);
        let before = |place: usize| kind(place.wrapping_sub(1));
        let start = start - usize::from(before(start) == Some(Token::Only));
        if before(start) == Some(Token::Table) {
            return self.note(Some(start - 1..end), Mention::Table(name));
        }
        if alias.is_some() {
            end += 1 + usize::from(kind(end) == Some(Token::As));
        }
        self.note(Some(start..end), Mention::Relation(name, alias));
    }

    fn note_column(&mut self, column: &Json) {
        if !column["fields"][2].is_null()
            && let [schema, name, ..] = &words(&column["fields"])[..]
        {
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
        let mut names = words(&cast["type_name"]["names"]);
        let tokens = self.name_at(&cast["type_name"], names.len());
        match (names.pop(), names.pop()) {
            (Some(name), _) if name == "regclass" => self.note_literal(&cast["arg"]),
            (Some(name), schema) => {
                self.note(tokens, Mention::Type(QualifiedName { schema, name }))
            }
            (None, _) => {}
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
        let location = node["location"].as_i64()?;
        let first = (self.tokens).binary_search_by_key(&location, |it| it.start.into());
        first
            .ok()
            .map(|first| first..first + (2 * parts).saturating_sub(1))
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
