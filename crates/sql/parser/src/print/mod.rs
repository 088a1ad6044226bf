//! From a tree back to text, for the queries and writes that definitions keep.
//!
//! Reading the text gives the same tree, here and in PostgreSQL 15. Every operand that is not a
//! single term is put in parentheses, so nothing rests on the precedence of operators.

mod expression;
mod query;
mod write;

use types::identifier::quote;

use crate::ast::{Alias, Expression, FromFunction, FromItem, Join, QualifiedName, Statement};

/// What to print in place of parts of a tree. Each method gives `None` for a part that stays.
pub trait Reviser {
    /// The parts of the replacement are offered in their turn, but it is not.
    fn expression(&self, _: &Expression) -> Option<Expression> {
        None
    }

    /// The alias that keeps an output's name, once something in it has been replaced.
    fn output_name(&self, _: &Expression) -> Option<String> {
        None
    }

    /// The values to list in place of `(record).*`.
    fn fields(&self, _record: &Expression) -> Option<Vec<Expression>> {
        None
    }

    /// The replacement is offered in its turn.
    fn join(&self, _: &Join) -> Option<FromItem> {
        None
    }

    fn alias_of_functions(&self, _: &[FromFunction], _: Option<&Alias>) -> Option<Alias> {
        None
    }

    /// The name of a column to which a write gives a value.
    fn target_column(&self, _table: &QualifiedName, _column: &str) -> Option<String> {
        None
    }

    fn constraint(&self, _table: &QualifiedName, _constraint: &str) -> Option<String> {
        None
    }
}

pub struct Printer<'a> {
    reviser: &'a dyn Reviser,
    text: String,
    revisions: usize,
}

impl<'a> Printer<'a> {
    pub fn new(reviser: &'a dyn Reviser) -> Self {
        Self {
            reviser,
            text: String::new(),
            revisions: 0,
        }
    }

    /// What has been printed, if the reviser has replaced any part of it.
    pub fn if_revised(self) -> Option<String> {
        (self.revisions > 0).then_some(self.text)
    }

    pub fn put(&mut self, text: &str) -> &mut Self {
        self.text.push_str(text);
        self
    }

    /// `None` if it is not a query, a write or a CALL.
    pub fn statement(&mut self, statement: &Statement) -> Option<&mut Self> {
        Some(match statement {
            Statement::Select(it) => self.query(it),
            Statement::Insert(it) => self.insert(it),
            Statement::Update(it) => self.update(it),
            Statement::Delete(it) => self.delete(it),
            Statement::Merge(it) => self.merge(it),
            Statement::Call(it) => self.put("CALL ").expression(&Expression::Call(it.clone())),
            _ => return None,
        })
    }

    fn revised<T>(&mut self, replacement: Option<T>) -> Option<T> {
        self.revisions += usize::from(replacement.is_some());
        replacement
    }

    fn put_if(&mut self, is_so: bool, text: &str) -> &mut Self {
        self.put(if is_so { text } else { "" })
    }

    fn name(&mut self, name: &str) -> &mut Self {
        self.put(&quote(name))
    }

    fn qualified(&mut self, QualifiedName { schema, name }: &QualifiedName) -> &mut Self {
        if let Some(schema) = schema {
            self.name(schema).put(".");
        }
        self.name(name)
    }

    /// `print` gives each item, and `between` parts them.
    fn joined<T>(
        &mut self,
        between: &str,
        items: impl IntoIterator<Item = T>,
        print: impl for<'p> Fn(&'p mut Self, T) -> &'p mut Self,
    ) -> &mut Self {
        for (place, item) in items.into_iter().enumerate() {
            print(self.put_if(place > 0, between), item);
        }
        self
    }

    /// A list that is left out if it is empty, and otherwise stands between `before` and `after`.
    fn clause<T>(
        &mut self,
        [before, after]: [&str; 2],
        items: &[T],
        print: impl for<'p> Fn(&'p mut Self, &T) -> &'p mut Self,
    ) -> &mut Self {
        if items.is_empty() {
            return self;
        }
        self.put(before).joined(", ", items, print).put(after)
    }

    fn names(&mut self, names: &[String]) -> &mut Self {
        self.clause(["(", ")"], names, |it, name| it.name(name))
    }

    fn optional(&mut self, before: &str, value: Option<&Expression>) -> &mut Self {
        match value {
            Some(value) => self.put(before).expression(value),
            None => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct AsItIs;
    impl Reviser for AsItIs {}

    fn is_same(one: &Statement, other: &Statement) -> bool {
        match (one, other) {
            (Statement::Select(a), Statement::Select(b)) => a == b,
            (Statement::Insert(a), Statement::Insert(b)) => a == b,
            (Statement::Update(a), Statement::Update(b)) => a == b,
            (Statement::Delete(a), Statement::Delete(b)) => a == b,
            (Statement::Merge(a), Statement::Merge(b)) => a == b,
            (Statement::Call(a), Statement::Call(b)) => a == b,
            _ => false,
        }
    }

    fn read_back_all() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/sql/postgres");
        let (mut count, mut misread) = (0, Vec::new());
        for file in std::fs::read_dir(folder).unwrap() {
            let script = std::fs::read_to_string(file.unwrap().path()).unwrap_or_default();
            for record in script.split("\n\n") {
                let lines = record.lines().filter(|it| !it.starts_with('#')).skip(1);
                let text = Vec::from_iter(lines.take_while(|it| *it != "----")).join("\n");
                for statement in crate::parse(&text).unwrap_or_default() {
                    let mut printer = Printer::new(&AsItIs);
                    if printer.statement(&statement).is_some() {
                        count += 1;
                        let again = crate::parse(&printer.text);
                        if !again.is_ok_and(|it| is_same(&it[0], &statement)) {
                            misread.push(format!("{text}\n  became {}", printer.text));
                        }
                    }
                }
            }
        }
        assert!(count > 1000, "only {count} statements were found");
        assert!(misread.is_empty(), "{}", misread.join("\n"));
    }

    #[test]
    fn every_query_and_write_of_the_sql_tests_is_read_back_as_the_same_tree() {
        let thread = std::thread::Builder::new().stack_size(32 << 20);
        thread.spawn(read_back_all).unwrap().join().unwrap();
    }
}
