//! A plan as EXPLAIN shows it.

use std::collections::BTreeSet;

use catalog::Table;
use types::{Direction, Expr, Limit, Output, Selection};

use crate::access::{Bound, Candidates, Way};
use crate::expr::rewrite;
use crate::{
    Access, CommonBody, Forecast, Given, JoinKind, Keys, Method, Node, Operator, PlanContext, Read,
    Root, Shuffle, Write,
};

/// One operator, and those below it.
pub struct Outline {
    pub kind: String,
    /// What it reads or writes.
    pub relation: Option<String>,
    pub index: Option<String>,
    pub details: Vec<(&'static str, String)>,
    pub inputs: Vec<Outline>,
    /// The [identity](Node::identity) of its node, if it has one.
    pub identity: Option<usize>,
    /// How many it takes, its inputs' included, if no batch or page fills up.
    pub round_trips: usize,
    pub forecast: Option<Forecast>,
}

pub struct Outliner<'a> {
    plan_context: &'a PlanContext,
    /// Prints an expression over a table's row.
    show: &'a dyn Fn(&Table, &Expr) -> String,
    /// A common table is shown where it is first read.
    shown: BTreeSet<usize>,
}

impl Outline {
    fn of(kind: impl Into<String>, round_trips: usize) -> Self {
        Self {
            kind: kind.into(),
            relation: None,
            index: None,
            details: Vec::new(),
            inputs: Vec::new(),
            identity: None,
            forecast: None,
            round_trips,
        }
    }

    fn on(self, relation: &str) -> Self {
        let relation = Some(relation.to_owned());
        Self { relation, ..self }
    }

    fn with(mut self, label: &'static str, text: Option<String>) -> Self {
        self.details.extend(text.map(|text| (label, text)));
        self
    }

    fn over(mut self, inputs: impl IntoIterator<Item = Self>) -> Self {
        for input in inputs {
            self.round_trips += input.round_trips;
            self.inputs.push(input);
        }
        self
    }
}

impl<'a> Outliner<'a> {
    pub fn new(plan_context: &'a PlanContext, show: &'a dyn Fn(&Table, &Expr) -> String) -> Self {
        let shown = BTreeSet::new();
        Self {
            plan_context,
            show,
            shown,
        }
    }

    /// `None` unless it is a query or a write.
    pub fn outline(mut self, root: &Root) -> Option<Outline> {
        let outline = match root {
            Root::Query(node) => self.node(node),
            Root::Write(write) => self.write(write),
            _ => return None,
        };
        let tables = self.plan_context.common_tables.iter().enumerate();
        let writes = tables.filter(|(_, it)| matches!(it.body, CommonBody::Write(_)));
        Some(outline.over(writes.filter_map(|(index, _)| self.common_table(index))))
    }

    fn node(&mut self, node: &Node) -> Outline {
        let mut inputs: Vec<_> =
            (node.operator.inputs().into_iter().map(|it| self.node(it))).collect();
        inputs.extend(self.subqueries(node.operator.exprs()));
        if let Operator::CommonRows(rows) = &node.operator {
            inputs.extend(self.common_table(rows.index));
        }
        let mut outline = self.operator(&node.operator).over(inputs);
        if let Operator::Choice(_) | Operator::Probe(_) | Operator::Inverted(_) = node.operator {
            outline.round_trips = outline.inputs[0].round_trips;
        }
        (outline.identity, outline.forecast) = (Some(node.identity()), node.forecast);
        outline
    }

    fn subqueries(&mut self, exprs: Vec<&Expr>) -> Vec<Outline> {
        let subqueries = self.plan_context.subqueries_in(exprs);
        let outline = |subquery: &crate::Subquery| {
            let kind = if subquery.slots.is_empty() {
                "Subquery"
            } else {
                "Correlated Subquery"
            };
            Outline::of(kind, 0).over([self.node(&subquery.node)])
        };
        subqueries.into_iter().map(outline).collect()
    }

    fn common_table(&mut self, index: usize) -> Option<Outline> {
        let table = &self.plan_context.common_tables[index];
        let body = self.shown.insert(index).then(|| match &table.body {
            CommonBody::Query(node) => self.node(node),
            CommonBody::Write(write) => self.write(write),
        })?;
        Some(Outline::of(format!("CTE {}", table.name), 0).over([body]))
    }

    fn operator(&self, operator: &Operator) -> Outline {
        let kind = match operator {
            Operator::Read(read) => return term_scan(read).unwrap_or_else(|| self.read(read)),
            Operator::Shuffle(it) => return shuffle(it),
            Operator::Runs(_) => "For Each Leading Value",
            Operator::Fetch(fetch) => {
                let filter = fetch
                    .selection
                    .filter
                    .as_ref()
                    .map(|it| (self.show)(&fetch.table, it));
                return Outline::of("Fetch", 1)
                    .on(&fetch.table.name)
                    .with("Filter", filter);
            }
            Operator::System(it) => return Outline::of("System Scan", 0).on(it.relation.name()),
            Operator::CommonRows(it) => {
                return Outline::of("CTE Scan", 0)
                    .on(&self.plan_context.common_tables[it.index].name);
            }
            Operator::Lock(lock) => {
                let tables: Vec<_> = lock
                    .targets
                    .iter()
                    .map(|it| it.table.name.as_str())
                    .collect();
                return Outline::of("Lock Rows", tables.len()).on(&tables.join(", "));
            }
            Operator::HashJoin(it) if it.left_key.is_empty() && it.band.is_some() => {
                return Outline::of(join("Range", it.pairing.kind), 0);
            }
            Operator::HashJoin(it) if it.left_key.is_empty() => {
                return Outline::of(join("Nested Loop", it.pairing.kind), 0);
            }
            Operator::HashJoin(it) => return Outline::of(join("Hash", it.pairing.kind), 0),
            Operator::LookupJoin(it) if it.instead.is_some() => {
                return Outline::of(join("Lookup or Hash", it.pairing.kind), 0);
            }
            Operator::LookupJoin(it) => return Outline::of(join("Lookup", it.pairing.kind), 0),
            Operator::Sort(it) if limit_of(&it.selection).is_some() => "Top-N Sort",
            Operator::Sort(it) if it.presorted > 0 => "Incremental Sort",
            Operator::Sort(_) => "Sort",
            Operator::Choice(_) => "Choose by Parameters",
            Operator::Inverted(_) => "Inverted Index If Selective",
            Operator::Probe(_) => "Hash If Repeated",
            Operator::Values(_) => "Values",
            Operator::WorkingRows(_) => "Working Table Scan",
            Operator::Filter(_) => "Filter",
            Operator::Project(_) => "Project",
            Operator::ProjectSet(_) => "Project Set",
            Operator::Aggregate(it) if !it.sorted_by.is_empty() => "Sorted Aggregate",
            Operator::Aggregate(_) => "Aggregate",
            Operator::Window(_) => "Window",
            Operator::Distinct(_) => "Distinct",
            Operator::Limit(_) => "Limit",
            Operator::Append(_) => "Append",
            Operator::Tally(it) => return Outline::of(format!("{:?}", it.operator), 0),
            Operator::Recursive(_) => "Recursive Union",
        };
        Outline::of(kind, 0)
    }

    fn read(&self, read: &Read) -> Outline {
        let (table, index) = (&read.table, read.index.map(|it| &read.table.indexes[it]));

        let mut stored: Vec<_> = (index
            .iter()
            .flat_map(|it| &it.keys)
            .map(|it| it.value.clone()))
        .collect();
        stored.extend(table.key.iter().copied().map(Expr::Column));
        let of_row = |expr: &Expr| {
            rewrite(expr, &mut |part| match (part, index) {
                (Expr::Column(place), Some(_)) => Some(stored[*place].clone()),
                _ => None,
            })
        };
        let is_narrowed = read.access.ways.iter().any(Way::narrows);
        let kind = match (index, read.access.names_whole_keys()) {
            (None, true) if read.lock.is_some() => "Key Lock",
            (None, true) => "Key Lookup",
            (None, false) if is_narrowed => "Key Scan",
            (None, false) => "Full Scan",
            (Some(_), true) => "Index Lookup",
            (Some(_), false) => "Index Scan",
        };
        let is_backward = read.direction == Some(Direction::Descending);
        let work = match (&read.selection.output, limit_of(&read.selection)) {
            _ if read.access.names_whole_keys() => None,
            (Output::Groups { .. }, _) => Some("aggregate".to_owned()),
            (_, Some(Limit::First(count))) => Some(format!("first {}", (self.show)(table, count))),
            (_, Some(Limit::Top(count))) => Some(format!("top {}", (self.show)(table, count))),
            (_, None) => None,
        };
        let filter = read
            .selection
            .filter
            .as_ref()
            .map(|it| (self.show)(table, &of_row(it)));
        Outline {
            index: index.map(|it| it.name.clone()),
            round_trips: match read.lock.map(|lock| lock.if_held) {
                Some(protocol::IfHeld::Wait) => most_shards(&read.access).unwrap_or(1),
                _ => 1,
            },
            ..Outline::of(
                format!("{kind}{}", if is_backward { " Backward" } else { "" }),
                1,
            )
        }
        .on(&table.name)
        .with(
            "Key",
            is_narrowed.then(|| self.keys(table, &stored, &read.access)),
        )
        .with("Filter", filter)
        .with("Joins", joins(&read.selection.joins))
        .with("On Shards", work)
        .with("Shards", Some(shards(&read.access)))
    }

    fn keys(&self, table: &Table, key: &[Expr], access: &Access) -> String {
        let show = |expr| (self.show)(table, expr);
        let way = |way: &'_ Way| {
            let fixed = (way.fixed.iter().zip(key)).map(|(candidates, column)| match candidates {
                Candidates::List(values) => {
                    let shown: Vec<_> = values.iter().map(|it| (self.show)(table, it)).collect();
                    match &shown[..] {
                        [only] => format!("{} = {only}", show(column)),
                        _ => format!("{} IN ({})", show(column), shown.join(", ")),
                    }
                }
                Candidates::Array(it) => {
                    format!("{} = ANY ({})", show(column), (self.show)(table, it))
                }
                Candidates::Null => format!("{} IS NULL", show(column)),
            });
            let bounds = way.bounds.iter().map(|bound| {
                let column = show(&key[way.fixed.len()]);
                match bound {
                    Bound::Compare(how, it) | Bound::Moment(how, it, _) => {
                        format!("{column} {} {}", how.symbol(), (self.show)(table, it))
                    }
                    Bound::Like(it) => format!("{column} LIKE {}", (self.show)(table, it)),
                    Bound::NotNull => format!("{column} IS NOT NULL"),
                }
            });
            fixed.chain(bounds).collect::<Vec<_>>().join(" AND ")
        };
        access.ways.iter().map(way).collect::<Vec<_>>().join(" OR ")
    }

    fn write(&mut self, write: &Write) -> Outline {
        let table = &write.target.table;
        let tag = (write.tag)(0).to_string();
        let (initial, rest) = tag.split(' ').next().unwrap_or_default().split_at(1);
        let outline = Outline::of(format!("{initial}{}", rest.to_lowercase()), 1).on(&table.name);
        let (outline, input) = match &write.method {
            Method::Insert(insert) => match &insert.given {
                Given::Listed(rows) => (outline.with("Shards", Some(at_most(rows.len()))), None),
                Given::Found(node) => (outline, Some(node)),
            },
            Method::Mutate(mutate) => match &mutate.keys {
                Keys::Named(access) => {
                    let key: Vec<_> = table.key.iter().copied().map(Expr::Column).collect();
                    let filter = mutate
                        .mutation
                        .filter
                        .as_ref()
                        .map(|it| (self.show)(table, it));
                    let named = outline.with("Key", Some(self.keys(table, &key, access)));
                    (
                        named
                            .with("Filter", filter)
                            .with("Shards", Some(shards(access))),
                        None,
                    )
                }
                Keys::Found(node) => (outline, Some(node)),
            },
            Method::Merge(rows, ..) => (outline, Some(rows)),
            Method::Rewrite(rewrite) => (outline, Some(&rewrite.rows)),
        };
        outline.over(input.map(|node| self.node(node)))
    }
}

impl Way {
    pub(crate) fn narrows(&self) -> bool {
        !self.fixed.is_empty() || !self.bounds.is_empty()
    }
}

fn limit_of(selection: &Selection) -> Option<&Limit> {
    match &selection.output {
        Output::Rows { limit, .. } => limit.as_ref(),
        Output::Groups { .. } => None,
    }
}

fn join(method: &str, kind: JoinKind) -> String {
    match kind {
        JoinKind::Inner => format!("{method} Join"),
        _ => format!("{method} {kind:?} Join"),
    }
}

/// Those that a selection makes with its last inputs.
fn joins(all: &[types::Join]) -> Option<String> {
    let kinds = all.iter().map(|it| format!("{:?}", it.kind).to_lowercase());
    kinds.reduce(|list, next| format!("{list}, {next}"))
}

fn shuffle(shuffle: &Shuffle) -> Outline {
    let (kind, later) = match &shuffle.selection.joins[..] {
        [first, later @ ..] if shuffle.partner.is_some() => {
            (join("Parallel Hash", first.kind), later)
        }
        all => ("Parallel Aggregate".to_owned(), all),
    };
    let work = match &shuffle.selection.output {
        Output::Groups { .. } => Some("aggregate".to_owned()),
        Output::Rows { limit, .. } => limit.as_ref().map(|_| "top rows".to_owned()),
    };
    Outline::of(kind, 0)
        .with("Joins", joins(later))
        .with("On Threads", work)
}

fn shards(access: &Access) -> String {
    match most_shards(access) {
        _ if access
            .ways
            .iter()
            .any(|way| way.fixed.len() <= access.placed_by) =>
        {
            "all".to_owned()
        }
        None => "one for each element".to_owned(),
        Some(count) => at_most(count),
    }
}

/// How many values the column that picks the shard may have, if that is known.
fn most_shards(access: &Access) -> Option<usize> {
    match access.has_one_value(access.placed_by) {
        true => Some(1),
        false => (access
            .ways
            .iter()
            .map(|way| way.fixed.get(access.placed_by)?.count()))
        .sum(),
    }
}

fn at_most(count: usize) -> String {
    match count {
        1 => "one".to_owned(),
        _ => format!("at most {count}"),
    }
}

/// That of a read of an inverted index.
fn term_scan(read: &Read) -> Option<Outline> {
    let index = Some(&read.table.indexes[read.index?]).filter(|it| it.is_inverted())?;
    Some(Outline {
        index: Some(index.name.clone()),
        ..Outline::of("Term Scan", 1).on(&read.table.name)
    })
}
