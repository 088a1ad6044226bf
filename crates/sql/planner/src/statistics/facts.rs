//! Answers a planner's questions about its data, by tracing each column to the table that it came from.

use std::collections::BTreeMap;
use std::rc::Rc;

use base::HashMap;
use catalog::Table;
use types::Expr;

use super::Circumstances;
use super::gauge::Gauge;
use super::selectivity::{Sampled, in_groups};
use crate::build::guessed_share;
use crate::expr::{
    Id, Ids, any_part, columns_of, conjuncts, disjuncts, equal_sides, renumber, rewrite, substitute,
};

/// A statement with more estimates than this has guesses for the rest.
const MAX_GAUGES: usize = 256;

#[derive(Default)]
pub struct Facts {
    /// Absent for a general plan.
    circumstances: Option<Circumstances>,
    /// Each by its first column.
    scans: BTreeMap<Id, Rc<Table>>,
    /// Those of computed columns, and of slots that are the same for all rows, in terms of neither.
    columns: HashMap<Id, Expr>,
    slots: HashMap<usize, Expr>,
    /// Those of conditions that have subqueries, as planning them has shown.
    shares: Vec<(Expr, f64)>,
    readings: Vec<(Gauge, Option<f64>)>,
    has_choices: bool,
}

impl Facts {
    pub fn of(circumstances: Circumstances) -> Self {
        Self {
            circumstances: Some(circumstances),
            ..Self::default()
        }
    }

    pub fn circumstances(&self) -> Option<&Circumstances> {
        self.circumstances.as_ref()
    }

    /// Whether the plan is being tailored.
    pub fn are_known(&self) -> bool {
        self.circumstances.is_some()
    }

    pub fn note_scan(&mut self, table: &Rc<Table>, first: Id) {
        self.scans.insert(first, table.clone());
    }

    /// Notes that statistics might have led to another plan.
    pub fn note_choice(&mut self) {
        self.has_choices = true;
    }

    pub(super) fn has_choices(&self) -> bool {
        self.has_choices
    }

    pub fn note_share(&mut self, condition: &Expr, share: f64) {
        self.shares
            .extend(self.traced(condition).map(|it| (it, share.min(1.0))));
    }

    pub fn define_column(&mut self, column: Id, definition: &Expr) {
        if let Some(traced) = self.traced(definition) {
            self.columns.insert(column, traced);
        }
    }

    pub fn define_slot(&mut self, slot: usize, definition: &Expr) {
        if let Some(traced) = self
            .traced(definition)
            .filter(|_| !definition.reads_columns())
        {
            self.slots.insert(slot, traced);
        }
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = &Rc<Table>> {
        self.scans.values()
    }

    /// Those that another run might read otherwise.
    pub(super) fn into_readings(mut self) -> Vec<(Gauge, Option<f64>)> {
        let parameters = self.circumstances.map_or(0, |it| it.parameters.len());
        let is_given = |part: &Expr| matches!(part, Expr::Parameter(it) if *it < parameters);
        (self.readings).retain(|(gauge, _)| {
            gauge
                .exprs()
                .iter()
                .any(|it| !it.is_pure() || any_part(it, &is_given))
        });
        self.readings
    }

    pub fn rows_of(&self, table: &Table) -> Option<f64> {
        Some(self.sampled(table)?.rows())
    }

    /// A number, or the length of an array.
    pub fn count(&mut self, expr: &Expr) -> Option<f64> {
        self.read(Gauge::Count(self.traced(expr)?))
    }

    pub fn truth(&mut self, condition: &Expr) -> Option<bool> {
        Some(self.read(Gauge::Truth(self.traced(condition)?))? > 0.0)
    }

    /// Of the rows that meet all of `conditions`, which are taken to be independent.
    pub fn share(&mut self, conditions: &[Expr]) -> f64 {
        let traced = conditions
            .iter()
            .map(|it| self.traced(it).unwrap_or_else(|| it.clone()));
        let groups = in_groups(traced.collect());
        let guess = |group: &[Expr]| group.iter().map(guessed_share).product::<f64>().sqrt();
        groups
            .iter()
            .map(|it| self.share_of_group(it).unwrap_or_else(|| guess(it)))
            .product()
    }

    fn share_of_group(&mut self, group: &[Expr]) -> Option<f64> {
        if let Some((_, share)) = self.shares.iter().find(|it| group.contains(&it.0)) {
            return Some(*share);
        }
        let Some((first, table)) = self.scan_of(&group[0]) else {
            if let Some(share) = self.share_of_combinations(&disjuncts(&group[0])) {
                return Some(share);
            }
            let of_arm = |arm| {
                let pairs = conjuncts(arm).into_iter().filter_map(equal_sides);
                pairs
                    .filter_map(|it| self.share_of_pairs(&[it]))
                    .reduce(f64::min)
            };
            let arms = disjuncts(&group[0]).into_iter().map(of_arm);
            return Some(arms.sum::<Option<f64>>()?.min(1.0));
        };
        let (table, rows) = (table.clone(), self.rows_of(table)?);
        let conditions = group.iter().map(|it| renumber(it, |id| id - first));
        Some(self.read(Gauge::Rows(table, conditions.collect()))? / rows)
    }

    /// For an OR whose arms each say something of the same tables, and compare none with another. Each table is
    /// filtered by what any arm says of it, so only the arms' combinations are left to choose among.
    fn share_of_combinations(&self, arms: &[&Expr]) -> Option<f64> {
        let scans_of = |arm: &&Expr| -> Option<Ids> {
            conjuncts(arm)
                .into_iter()
                .map(|it| Some(self.scan_of(it)?.0))
                .collect()
        };
        let scans = scans_of(&arms[0])?;
        (arms.len() > 1 && arms.iter().all(|it| scans_of(it).as_ref() == Some(&scans)))
            .then(|| (arms.len() as f64).powi(1 - scans.len() as i32))
    }

    /// Of all pairs of rows, those in which each of these expressions equals its fellow. The values of
    /// the side that has fewer are taken to be among the other's.
    pub fn share_of_pairs(&self, equal: &[[&Expr; 2]]) -> Option<f64> {
        let counts = [0, 1].map(|side| self.distinct(equal.iter().map(|it| it[side])));
        counts
            .into_iter()
            .flatten()
            .reduce(f64::max)
            .map(f64::recip)
    }

    /// How many combinations of values these have, before any filter.
    pub fn distinct<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<f64> {
        let (mut by_scan, mut unseen) = (BTreeMap::new(), Vec::new());
        for expr in exprs {
            unseen.push(self.traced(expr)?);
        }
        while let Some(expr) = unseen.pop() {
            match self.scan_of(&expr) {
                Some((first, table)) => {
                    let (sampled, count) =
                        (self.sampled(table)?, by_scan.entry(first).or_insert(1.0));
                    *count = sampled
                        .rows()
                        .min(*count * sampled.distinct(&renumber(&expr, |id| id - first))?);
                }
                None if matches!(expr, Expr::Column(_)) => return None,
                None => unseen.extend_from_slice(expr.operands()),
            }
        }
        Some(by_scan.values().product())
    }

    /// That of the table's column from which this one is copied.
    pub fn type_of(&self, column: Id) -> Option<types::Type> {
        let stored @ Expr::Column(column) = self.traced(&Expr::Column(column))? else {
            return None;
        };
        self.scan_of(&stored)
            .map(|(first, table)| table.columns[column - first].ty)
    }

    /// About how much a column takes when it is encoded.
    pub fn bytes_of(&self, column: Id) -> f64 {
        let known = || {
            let (first, table) = self.scan_of(&Expr::Column(column))?;
            self.circumstances()?
                .profile(table.id)?
                .average_bytes(column - first)
        };
        2.0 + known().unwrap_or(8.0)
    }

    fn read(&mut self, gauge: Gauge) -> Option<f64> {
        if let Some((_, reading)) = self.readings.iter().find(|it| it.0.is(&gauge)) {
            return *reading;
        }
        let reading = gauge.read(
            self.circumstances()
                .filter(|_| self.readings.len() < MAX_GAUGES)?,
        );
        self.readings.push((gauge, reading));
        reading
    }

    fn sampled<'a>(&'a self, table: &'a Table) -> Option<Sampled<'a>> {
        Sampled::of(table, self.circumstances()?)
    }

    fn traced(&self, expr: &Expr) -> Option<Expr> {
        self.circumstances()?;
        base::effort::progress(size_of::<Expr>() * expr.node_count());
        let traced = substitute(expr, |id| self.columns.get(&id))?;
        Some(rewrite(&traced, &mut |part| match part {
            Expr::Parameter(slot) => self.slots.get(slot).cloned(),
            _ => None,
        }))
    }

    /// The one scan whose columns it reads.
    fn scan_of(&self, expr: &Expr) -> Option<(Id, &Rc<Table>)> {
        let columns = columns_of([expr]);
        let (first, table) = self.scans.range(..=columns.first()?).next_back()?;
        (*columns.last()? < first + table.columns.len()).then_some((*first, table))
    }
}
