//! Where in a query's text its names stand, so that they can be replaced and the rest left as it was
//! written.

use std::ops::Range;

use pg_query::protobuf::{ScanToken, Token};
use serde_json::Value as Json;

use super::{Parsed, grammar_error, syntax_error};
use crate::ast::QualifiedName;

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
    Relation(QualifiedName),
    /// A relation that is given an alias.
    Aliased(QualifiedName),
    Type(QualifiedName),
    /// A quoted literal that is cast to `regclass`.
    Literal(String),
}

pub fn spelling(query: &str) -> Parsed<Spelling> {
    let tree = pg_query::parse(query, pg_query::ParserOptions::DEFAULT).map_err(grammar_error)?;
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
    let mut tokens = pg_query::scan_tokens(text).map_err(grammar_error)?;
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
        let parts = 1 + usize::from(schema.is_some());
        let name = QualifiedName { schema, name };
        match relation["alias"] {
            Json::Null => self.note(relation, parts, Mention::Relation(name)),
            _ => self.note(relation, parts, Mention::Aliased(name)),
        }
    }

    fn note_cast(&mut self, cast: &Json) {
        let names = cast["type_name"]["names"].as_array().into_iter().flatten();
        let mut names: Vec<_> = names
            .filter_map(|it| text(&it["node"]["String"]["sval"]))
            .collect();
        let (parts, constant) = (names.len(), &cast["arg"]["node"]["AConst"]);
        match (names.pop(), text(&constant["val"]["Sval"]["sval"])) {
            (Some(name), Some(literal)) if name == "regclass" => {
                self.note(constant, 1, Mention::Literal(literal));
            }
            (Some(name), _) => {
                let schema = names.pop();
                self.note(
                    &cast["type_name"],
                    parts,
                    Mention::Type(QualifiedName { schema, name }),
                );
            }
            (None, _) => {}
        }
    }

    /// `node` begins a name of so many parts, with dots between them.
    fn note(&mut self, node: &Json, parts: usize, mention: Mention) {
        let location = node["location"].as_i64().unwrap_or(-1);
        if let Ok(first) = (self.tokens).binary_search_by_key(&location, |it| it.start.into())
            && let Some(last) = self.tokens.get(first + 2 * (parts - 1))
        {
            let span = location as usize..last.end as usize;
            self.spelling.mentions.push((span, mention));
        }
    }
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
        assert_eq!(spans, ["'s'", "t", "mood", "shop . t"]);
    }

    #[test]
    fn a_query_is_cut_out_of_its_statement_without_the_comments_around_it() {
        let statement = "CREATE VIEW v (\"as\") AS /* why */ SELECT 1 AS one -- done";
        assert_eq!(after_as(statement), Ok("SELECT 1 AS one"));
    }
}
