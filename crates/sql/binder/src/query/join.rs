//! JOIN: its condition, its columns, and the values that its right side reads from its left.

use parser::ast::{self, JoinCondition};
use types::{Expr, Operation, SqlError, SqlState};

use super::from::{Piece, Side};
use super::rewrite::{contains, shift_left};
use crate::algebra::{Join, JoinKind, Relation};
use crate::scope::{Capture, Clause, Item, ItemColumn, Scope};
use crate::{Bound, ResultColumn};

/// The columns that `*` shows of the left side, and of the right.
type Sides = [Vec<ItemColumn>; 2];

impl Scope<'_> {
    pub(super) fn join(&mut self, join: &ast::Join, side: Side) -> Bound<Piece> {
        let start = self.level().items.len();
        let left = self.join_side(join, &join.left, side, JoinKind::Right)?;
        let middle = self.level().items.len();
        let keeps_right = matches!(join.kind, JoinKind::Right | JoinKind::Full);
        let barred = if keeps_right { start..middle } else { 0..0 };
        self.level_mut().barred.push(barred);
        let right = self.join_side(join, &join.right, side, JoinKind::Left)?;
        self.level_mut().barred.pop();
        self.check_names(start, middle)?;

        // The last item of each side has all of that side's columns.
        let items = &self.level().items;
        let mut sides = [middle, items.len()].map(|end| items[end - 1].columns.clone());
        let (condition, merged) = match &join.condition {
            JoinCondition::Cross => (None, Vec::new()),
            JoinCondition::On(condition) => {
                self.enter(Clause::Plain("JOIN conditions"));
                let bind = |scope: &mut Self| scope.condition("JOIN/ON", condition);
                (Some(self.hiding(start, bind)?), Vec::new())
            }
            JoinCondition::Using { columns, .. } => self.using(join, columns, &mut sides)?,
            JoinCondition::Natural => {
                self.needs.lists_columns = true;
                self.using(join, &common_names(&sides), &mut sides)?
            }
        };
        self.name_join(join, start, merged, sides)?;
        let is_left = |part: &Expr| matches!(part, Expr::Column(it) if *it >= left.first);
        if keeps_right && right.lateral.iter().any(|it| contains(&it.value, &is_left)) {
            return Err(SqlError::unsupported(
                "reading the left side of a right or full join from its right",
            ));
        }
        Ok(left.join(join.kind, right, condition))
    }

    /// Binds a side that is nullable in a full join, and in one of the kind `nulled_by`.
    fn join_side(
        &mut self,
        join: &ast::Join,
        item: &ast::FromItem,
        side: Side,
        nulled_by: JoinKind,
    ) -> Bound<Piece> {
        if join.kind != nulled_by && join.kind != JoinKind::Full {
            return self.piece(item, side);
        }
        let reads = self.working_reads.len();
        let piece = self.piece(item, Side::Nullable)?;
        self.forbid_recursion(reads, "an outer join")
            .map(|()| piece)
    }

    fn name_join(
        &mut self,
        join: &ast::Join,
        start: usize,
        merged: Vec<ItemColumn>,
        [left, right]: Sides,
    ) -> Bound<()> {
        let items = &mut self.level_mut().items;
        for item in &mut items[start..] {
            item.needs_qualifier = true;
        }
        if let JoinCondition::Using {
            alias: Some(alias), ..
        } = &join.condition
        {
            let before = items.len();
            items.push(Item {
                name: Some(alias.clone()),
                columns: merged.clone(),
                needs_qualifier: true,
                is_of_using: true,
                ..Item::default()
            });
            self.check_names(start, before)?;
        }
        let mut whole = Item {
            has_listed_columns: join.alias.iter().any(|it| !it.columns.is_empty())
                || self.level().items[start..]
                    .iter()
                    .any(|it| it.has_listed_columns),
            columns: [merged, left, right].concat(),
            ..Item::default()
        };
        self.inputs.count_expressions(whole.columns.len())?;
        if let Some(alias) = &join.alias {
            self.forbid_named_lock(&alias.name, "a join")?;
            self.note_named_join(join, &whole.columns);
            whole.rename(alias)?;
            self.views.note_aliases(&whole, alias.columns.len());
            self.level_mut().items.truncate(start);
        }
        self.level_mut().items.push(whole);
        Ok(())
    }

    /// Takes the named columns out of both sides, and gives a condition and one column for each.
    fn using(
        &mut self,
        join: &ast::Join,
        names: &[String],
        [left, right]: &mut Sides,
    ) -> Bound<(Option<Expr>, Vec<ItemColumn>)> {
        let (mut tests, mut merged, mut pairs) = (Vec::new(), Vec::new(), Vec::new());
        for (index, name) in names.iter().enumerate() {
            if names[..index].contains(name) {
                let message =
                    format!("column name \"{name}\" appears more than once in USING clause");
                return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
            }
            let pair = [take(left, name, "left")?, take(right, name, "right")?];
            for column in &pair {
                self.views.note_read(column.source);
                self.need_column(&column.description);
            }
            pairs.push(pair);
        }
        self.note_join(join, &pairs);
        for pair in &pairs {
            merged.push(self.merge(join.kind, pair)?);
            let operands = pair.iter().map(ItemColumn::typed).collect();
            tests.push(self.apply_operator("=", operands)?.expr);
        }
        Ok((Expr::all(tests), merged))
    }

    fn merge(&mut self, kind: JoinKind, pair: &[ItemColumn; 2]) -> Bound<ItemColumn> {
        let operands = pair.iter().map(ItemColumn::typed).collect();
        let (mut values, ty) = self.unify("JOIN/USING", operands)?;
        let [left, right] = pair.each_ref().map(|column| &column.description);
        let is_alike = (left.ty, left.modifier) == (right.ty, right.modifier);
        let collation = match kind {
            JoinKind::Inner if left.ty != ty && right.ty == ty => right.collation,
            JoinKind::Inner | JoinKind::Left => left.collation,
            JoinKind::Right => right.collation,
            JoinKind::Full => left
                .collation
                .implicit()
                .merge(right.collation.implicit())?,
        };
        let description = ResultColumn {
            modifier: left.modifier.filter(|_| is_alike),
            collation,
            ..ResultColumn::new(&left.name, ty)
        };
        let value = match kind {
            JoinKind::Inner if left.ty != ty && right.ty == ty => values.remove(1),
            JoinKind::Inner | JoinKind::Left => values.remove(0),
            JoinKind::Right => values.remove(1),
            JoinKind::Full => Expr::Apply(Operation::Coalesce, values),
        };
        let same = pair.iter().find(|column| column.value == value);
        let origin = same.and_then(|column| column.description.origin);
        Ok(ItemColumn {
            description: ResultColumn {
                origin,
                ..description
            },
            value,
            source: None,
        })
    }
}

impl Piece {
    /// The condition reads the level's row.
    pub fn join(self, kind: JoinKind, right: Self, mut condition: Option<Expr>) -> Self {
        let first = self.first;
        let is_ours = |part: &Expr| matches!(part, Expr::Column(position) if *position >= first);
        let (ours, mut lateral): (Vec<_>, Vec<_>) =
            (right.lateral.into_iter()).partition(|capture| contains(&capture.value, &is_ours));
        lateral.extend(self.lateral);
        let binding = |Capture { slot, mut value }| {
            shift_left(&mut value, first);
            (slot, value)
        };
        condition.iter_mut().for_each(|it| shift_left(it, first));
        let relation = Relation::Join(Box::new(Join {
            kind,
            left: self.relation,
            right: right.relation,
            condition,
            bindings: ours.into_iter().map(binding).collect(),
        }));
        Self {
            relation,
            first,
            lateral,
        }
    }
}

fn common_names([left, right]: &Sides) -> Vec<String> {
    let names = left.iter().map(|column| &column.description.name);
    let in_right = |name: &&String| right.iter().any(|it| it.description.name == **name);
    names.filter(in_right).cloned().collect()
}

fn take(columns: &mut Vec<ItemColumn>, name: &str, side: &str) -> Bound<ItemColumn> {
    let mut named = columns.extract_if(.., |column| column.description.name == name);
    match (named.next(), named.next()) {
        (Some(column), None) => Ok(column),
        (None, _) => Err(SqlError::new(
            SqlState::UNDEFINED_COLUMN,
            format!("column \"{name}\" specified in USING clause does not exist in {side} table"),
        )),
        (Some(_), Some(_)) => Err(SqlError::new(
            SqlState::AMBIGUOUS_COLUMN,
            format!("common column name \"{name}\" appears more than once in {side} table"),
        )),
    }
}
