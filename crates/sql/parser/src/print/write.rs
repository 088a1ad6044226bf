//! INSERT, UPDATE, DELETE and MERGE.

use super::Printer;
use crate::ast::{
    Arbiter, Assignment, ColumnName, Delete, Expression, Insert, InsertSource, Location, Merge,
    MergeAction, MergeClause, OnConflict, Output, Overriding, QualifiedName, TableReference,
    Update,
};

impl Printer<'_> {
    pub(super) fn insert(&mut self, insert: &Insert) -> &mut Self {
        let Insert {
            with,
            table,
            columns,
            overriding,
            source,
            on_conflict,
            returning,
        } = insert;
        self.with(with).put("INSERT INTO ").target(table);
        self.inserted(&table.name, columns, *overriding);
        match source {
            InsertSource::Values(rows) => self.rows(rows),
            InsertSource::Query(query) => self.query(query),
        };
        if let Some(clause) = on_conflict {
            self.on_conflict(&table.name, clause);
        }
        self.returning(returning)
    }

    pub(super) fn update(&mut self, update: &Update) -> &mut Self {
        let Update {
            with,
            table,
            assignments,
            from,
            filter,
            returning,
        } = update;
        self.with(with).put("UPDATE ").target(table);
        self.assignments(&table.name, assignments);
        self.clause([" FROM ", ""], from, Self::item);
        self.optional(" WHERE ", filter.as_ref());
        self.returning(returning)
    }

    pub(super) fn delete(&mut self, delete: &Delete) -> &mut Self {
        let Delete {
            with,
            table,
            using,
            filter,
            returning,
        } = delete;
        self.with(with).put("DELETE FROM ").target(table);
        self.clause([" USING ", ""], using, Self::item);
        self.optional(" WHERE ", filter.as_ref());
        self.returning(returning)
    }

    pub(super) fn merge(&mut self, merge: &Merge) -> &mut Self {
        let Merge {
            with,
            table,
            source,
            condition,
            clauses,
        } = merge;
        self.with(with).put("MERGE INTO ").target(table);
        self.put(" USING ").item(source);
        self.put(" ON ").expression(condition);
        self.joined("", clauses, |it, clause| it.when(&table.name, clause))
    }

    fn when(&mut self, table: &QualifiedName, clause: &MergeClause) -> &mut Self {
        self.put(" WHEN ").put_if(!clause.is_matched, "NOT ");
        self.put("MATCHED");
        self.optional(" AND ", clause.condition.as_ref());
        match &clause.action {
            None => self.put(" THEN DO NOTHING"),
            Some(MergeAction::Delete) => self.put(" THEN DELETE"),
            Some(MergeAction::Update(all)) => self.put(" THEN UPDATE").assignments(table, all),
            Some(MergeAction::Insert {
                columns,
                overriding,
                values,
            }) => {
                self.put(" THEN INSERT");
                self.inserted(table, columns, *overriding);
                self.rows(std::slice::from_ref(values))
            }
        }
    }

    fn target(&mut self, table: &TableReference) -> &mut Self {
        self.put_if(table.is_only, "ONLY ").qualified(&table.name);
        self.joined("", &table.alias, |it, alias| it.put(" AS ").name(alias))
    }

    fn target_column(&mut self, table: &QualifiedName, column: &str) -> &mut Self {
        let revised = self.revised(self.reviser.target_column(table, column));
        self.name(revised.as_deref().unwrap_or(column))
    }

    fn target_columns(&mut self, table: &QualifiedName, columns: &[String]) -> &mut Self {
        self.clause(["(", ") "], columns, |it, name| {
            it.target_column(table, name)
        })
    }

    /// All that comes before an insertion's rows.
    fn inserted(
        &mut self,
        table: &QualifiedName,
        columns: &[String],
        overriding: Option<Overriding>,
    ) -> &mut Self {
        self.put(" ").target_columns(table, columns);
        self.put(match overriding {
            None => "",
            Some(Overriding::SystemValue) => "OVERRIDING SYSTEM VALUE ",
            Some(Overriding::UserValue) => "OVERRIDING USER VALUE ",
        })
    }

    fn rows(&mut self, rows: &[Vec<Expression>]) -> &mut Self {
        match rows {
            [only] if only.is_empty() => self.put("DEFAULT VALUES"),
            _ => self.values(rows),
        }
    }

    fn on_conflict(&mut self, table: &QualifiedName, clause: &OnConflict) -> &mut Self {
        self.put(" ON CONFLICT");
        match &clause.arbiter {
            Arbiter::All => {}
            Arbiter::Constraint(name) => {
                let revised = self.revised(self.reviser.constraint(table, name));
                self.put(" ON CONSTRAINT ");
                self.name(revised.as_deref().unwrap_or(name));
            }
            Arbiter::Inferred(keys, predicate) => {
                self.clause([" (", ")"], keys, |it, key| match key {
                    // The grammar gives no place to a key that is only a column's name.
                    Expression::Column(ColumnName {
                        table: None,
                        name,
                        location: Location(0),
                    }) => it.target_column(table, name),
                    _ => it.put("(").expression(key).put(")"),
                });
                self.optional(" WHERE ", predicate.as_ref());
            }
        }
        let Some(resolution) = &clause.resolution else {
            return self.put(" DO NOTHING");
        };
        self.put(" DO UPDATE");
        self.assignments(table, &resolution.assignments);
        self.optional(" WHERE ", resolution.filter.as_ref())
    }

    fn assignments(&mut self, table: &QualifiedName, all: &[Assignment]) -> &mut Self {
        self.clause([" SET ", ""], all, |it, assignment| match assignment {
            Assignment::Column(name, value) => {
                it.target_column(table, name).put(" = ").expression(value)
            }
            Assignment::Element(name, subscripts, value) => {
                it.target_column(table, name).subscripts(subscripts);
                it.put(" = ").expression(value)
            }
            Assignment::Row(names, query) => {
                it.target_columns(table, names).put("= ");
                it.enclosed_query(query)
            }
            Assignment::StarredRow(names, values) => {
                it.target_columns(table, names).put("= ROW(");
                it.expressions(values).put(")")
            }
        })
    }

    fn returning(&mut self, outputs: &[Output]) -> &mut Self {
        self.clause([" RETURNING ", ""], outputs, Self::output)
    }
}
