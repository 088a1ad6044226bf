//! Queries, with their FROM and their windows.

use types::Duplicates;

use super::Printer;
use crate::ast::{
    Alias, CommonTable, Distinct, Expression, Frame, FrameEdge, FrameExclusion, FrameUnit,
    FromFunction, FromItem, GroupItem, Join, JoinCondition, JoinKind, Limit, LockWait, Locking,
    Materialization, OrderBy, Output, Over, Query, QueryBody, Select, Window, With, WithBody,
};

impl Printer<'_> {
    pub(super) fn query(&mut self, query: &Query) -> &mut Self {
        let Query {
            with,
            body,
            order_by,
            limit,
            locking,
        } = query;
        self.with(with);
        match body {
            QueryBody::Select(select) => self.select(select),
            QueryBody::Values(rows) => self.values(rows),
            QueryBody::SetOperation(it) => {
                self.enclosed_query(&it.left).put(" ");
                self.put(it.operator.keyword());
                self.put_if(it.duplicates == Duplicates::Keep, " ALL");
                self.put(" ").enclosed_query(&it.right)
            }
        };
        self.order_by(order_by).limit(limit);
        self.joined("", locking, Self::locking)
    }

    pub(super) fn enclosed_query(&mut self, query: &Query) -> &mut Self {
        self.put("(").query(query).put(")")
    }

    pub(super) fn values(&mut self, rows: &[Vec<Expression>]) -> &mut Self {
        self.clause(["VALUES ", ""], rows, |it, row| {
            it.put("(").expressions(row).put(")")
        })
    }

    pub(super) fn with(&mut self, With { recursive, tables }: &With) -> &mut Self {
        let word = if *recursive {
            "WITH RECURSIVE "
        } else {
            "WITH "
        };
        self.clause([word, " "], tables, Self::common_table)
    }

    fn common_table(&mut self, table: &CommonTable) -> &mut Self {
        self.name(&table.name).names(&table.columns);
        self.put(match table.materialization {
            Materialization::Unsaid => " AS (",
            Materialization::Always => " AS MATERIALIZED (",
            Materialization::Never => " AS NOT MATERIALIZED (",
        });
        match &table.body {
            WithBody::Query(it) => self.query(it),
            WithBody::Insert(it) => self.insert(it),
            WithBody::Update(it) => self.update(it),
            WithBody::Delete(it) => self.delete(it),
        }
        .put(")")
    }

    fn select(&mut self, select: &Select) -> &mut Self {
        let Select {
            distinct,
            outputs,
            from,
            filter,
            group_by,
            distinct_groupings,
            having,
            windows,
        } = select;
        match distinct {
            Distinct::No => self.put("SELECT"),
            Distinct::Rows => self.put("SELECT DISTINCT"),
            Distinct::On(all) => self.put("SELECT DISTINCT ON (").expressions(all).put(")"),
        };
        self.clause([" ", ""], outputs, Self::output);
        self.clause([" FROM ", ""], from, Self::item);
        self.optional(" WHERE ", filter.as_ref());
        let word = match distinct_groupings {
            true => " GROUP BY DISTINCT ",
            false => " GROUP BY ",
        };
        self.clause([word, ""], group_by, Self::group_item);
        self.optional(" HAVING ", having.as_ref());
        self.clause([" WINDOW ", ""], windows, |it, (name, window)| {
            it.name(name).put(" AS ").window(window)
        })
    }

    pub(super) fn output(&mut self, output: &Output) -> &mut Self {
        match output {
            Output::Star(None, _) => self.put("*"),
            Output::Star(Some(table), _) => self.qualified(table).put(".*"),
            Output::Fields(record, _) => self.put("(").expression(record).put(").*"),
            Output::Expression { expression, alias } => {
                let before = self.revisions;
                let is_revised = self.expression(expression).revisions > before;
                let kept = || is_revised.then(|| self.reviser.output_name(expression))?;
                let alias = alias.clone().or_else(kept);
                self.joined("", alias, |it, alias| it.put(" AS ").name(&alias))
            }
        }
    }

    fn group_item(&mut self, item: &GroupItem) -> &mut Self {
        let (word, items) = match item {
            GroupItem::Keys(keys) if keys.len() == 1 => return self.expressions(keys),
            GroupItem::Keys(keys) => return self.put("(").expressions(keys).put(")"),
            GroupItem::Rollup(items) => ("ROLLUP (", items),
            GroupItem::Cube(items) => ("CUBE (", items),
            GroupItem::Sets(items) => ("GROUPING SETS (", items),
        };
        self.clause([word, ")"], items, Self::group_item)
    }

    pub(super) fn order_by(&mut self, order: &[OrderBy]) -> &mut Self {
        self.clause([" ORDER BY ", ""], order, |it, by| {
            it.expression(&by.expression);
            it.put(match (by.descending, by.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, false) => " DESC NULLS LAST",
                (true, true) => " DESC",
            })
        })
    }

    fn limit(&mut self, limit: &Limit) -> &mut Self {
        self.optional(" OFFSET ", limit.offset.as_ref());
        if !limit.with_ties {
            return self.optional(" LIMIT ", limit.count.as_ref());
        }
        self.optional(" FETCH FIRST (", limit.count.as_ref());
        self.put(") ROWS WITH TIES")
    }

    fn locking(&mut self, Locking { strength, of, wait }: &Locking) -> &mut Self {
        self.put(" ").put(strength.clause());
        self.clause([" OF ", ""], of, |it, name| it.name(name));
        self.put(match wait {
            LockWait::Wait => "",
            LockWait::SkipLocked => " SKIP LOCKED",
            LockWait::NoWait => " NOWAIT",
        })
    }

    pub(super) fn item(&mut self, item: &FromItem) -> &mut Self {
        match item {
            FromItem::Named {
                is_only,
                name,
                alias,
                location: _,
            } => (self.put_if(*is_only, "ONLY ").qualified(name)).alias(alias.as_ref()),
            FromItem::Subquery {
                query,
                alias,
                lateral,
            } => (self.put_if(*lateral, "LATERAL ").enclosed_query(query)).alias(alias.as_ref()),
            FromItem::Functions {
                functions,
                alias,
                ordinality,
            } => {
                match &functions[..] {
                    [only] if only.definitions.is_empty() => self.function(only),
                    _ => self.clause(["ROWS FROM (", ")"], functions, Self::function),
                };
                let revised = self.reviser.alias_of_functions(functions, alias.as_ref());
                let revised = self.revised(revised);
                self.put_if(*ordinality, " WITH ORDINALITY");
                self.alias(revised.as_ref().or(alias.as_ref()))
            }
            FromItem::Join(join) => match self.revised(self.reviser.join(join)) {
                Some(other) => self.item(&other),
                None => self.join(join),
            },
        }
    }

    fn alias(&mut self, alias: Option<&Alias>) -> &mut Self {
        self.joined("", alias, |it, Alias { name, columns }| {
            it.put(" ").name(name).names(columns)
        })
    }

    fn function(&mut self, FromFunction { call, definitions }: &FromFunction) -> &mut Self {
        self.expression(call);
        self.clause([" AS (", ")"], definitions, |it, (name, ty)| {
            it.name(name).put(" ").type_name(ty)
        })
    }

    fn join(&mut self, join: &Join) -> &mut Self {
        let condition = &join.condition;
        self.put("(").item(&join.left);
        self.put_if(*condition == JoinCondition::Natural, " NATURAL");
        self.put(match join.kind {
            _ if *condition == JoinCondition::Cross => " CROSS JOIN ",
            JoinKind::Inner => " JOIN ",
            JoinKind::Left => " LEFT JOIN ",
            JoinKind::Right => " RIGHT JOIN ",
            JoinKind::Full => " FULL JOIN ",
        });
        self.item(&join.right);
        match condition {
            JoinCondition::Cross | JoinCondition::Natural => self,
            JoinCondition::On(condition) => self.put(" ON ").expression(condition),
            JoinCondition::Using { columns, alias } => {
                self.put(" USING ").names(columns);
                self.joined("", alias, |it, alias| it.put(" AS ").name(alias))
            }
        }
        .put(")")
        .alias(join.alias.as_ref())
    }

    pub(super) fn over(&mut self, over: &Over) -> &mut Self {
        match over {
            Over::Named(name) => self.put(" OVER ").name(name),
            Over::Window(window) => self.put(" OVER ").window(window),
        }
    }

    fn window(&mut self, window: &Window) -> &mut Self {
        let Window {
            base,
            partition_by,
            order_by,
            frame,
        } = window;
        self.put("(").joined("", base, |it, base| it.name(base));
        self.clause([" PARTITION BY ", ""], partition_by, Self::expression);
        self.order_by(order_by);
        self.joined("", frame, Self::frame).put(")")
    }

    fn frame(&mut self, frame: &Frame) -> &mut Self {
        self.put(match frame.unit {
            FrameUnit::Rows => " ROWS BETWEEN ",
            FrameUnit::Range => " RANGE BETWEEN ",
            FrameUnit::Groups => " GROUPS BETWEEN ",
        });
        self.edge(&frame.start, "UNBOUNDED PRECEDING").put(" AND ");
        self.edge(&frame.end, "UNBOUNDED FOLLOWING");
        self.put(match frame.exclusion {
            FrameExclusion::NoOthers => "",
            FrameExclusion::CurrentRow => " EXCLUDE CURRENT ROW",
            FrameExclusion::Group => " EXCLUDE GROUP",
            FrameExclusion::Ties => " EXCLUDE TIES",
        })
    }

    fn edge(&mut self, edge: &FrameEdge, unbounded: &str) -> &mut Self {
        match edge {
            FrameEdge::Unbounded => self.put(unbounded),
            FrameEdge::Preceding(offset) => self.operand(offset).put(" PRECEDING"),
            FrameEdge::CurrentRow => self.put("CURRENT ROW"),
            FrameEdge::Following(offset) => self.operand(offset).put(" FOLLOWING"),
        }
    }
}
