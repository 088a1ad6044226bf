//! The items of FROM. Their columns lie side by side in the level's row, in the order written.

use std::rc::Rc;

use catalog::{Oid, Sequence, Table};
use parser::ast::{self, Alias, FromItem, QualifiedName};
use types::{Expr, Operation, Service, SqlError, SqlState};

use super::rewrite::columns_of;
use super::{Query, Surroundings};
use crate::algebra::{JoinKind, Relation};
use crate::collation::Derivation;
use crate::relation::Named;
use crate::scope::{Boundary, Capture, Clause, Item, ItemColumn, PlacedTable, Scope};
use crate::{Bound, ResultColumn};

/// Some adjacent items of FROM.
pub struct Piece {
    pub relation: Relation,
    /// Where its columns begin in the level's row.
    pub first: usize,
    /// The values that it reads from items to its left.
    pub lateral: Vec<Capture>,
}

/// Whether an outer join may put nulls in an item's place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Preserved,
    Nullable,
}

impl Scope<'_> {
    pub(super) fn from(&mut self, items: &[FromItem]) -> Bound<Relation> {
        let Some((first, others)) = items.split_first() else {
            return Ok(Relation::unit());
        };
        let first = self.piece(first, Side::Preserved)?;
        self.join_from(first.relation, others)
    }

    /// Pairs each row of `relation`, which is the level's row so far, with each of those of `items`.
    pub fn join_from(&mut self, relation: Relation, items: &[FromItem]) -> Bound<Relation> {
        let mut whole = Piece {
            relation,
            first: 0,
            lateral: Vec::new(),
        };
        for item in items {
            let earlier = self.level().items.len();
            let next = self.piece(item, Side::Preserved)?;
            self.check_names(0, earlier)?;
            whole = whole.join(JoinKind::Inner, next, None);
        }
        Ok(whole.relation)
    }

    /// Checks that no item from `second` on has the name of one in `first..second`.
    pub(super) fn check_names(&self, first: usize, second: usize) -> Bound<()> {
        let (earlier, later) = self.level().items[first..].split_at(second - first);
        let clashes = |item: &&Item| earlier.iter().any(|it| it.clashes_with(item));
        match later.iter().find(clashes).and_then(|it| it.name.as_ref()) {
            None => Ok(()),
            Some(name) => {
                let message = format!("table name \"{name}\" specified more than once");
                Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message))
            }
        }
    }

    pub(super) fn piece(&mut self, item: &FromItem, side: Side) -> Bound<Piece> {
        self.budget.spend(1)?;
        let first = self.level().width;
        let is_function = matches!(item, FromItem::Functions { .. });
        let ((mut relation, mut item), lateral, alias) = match item {
            FromItem::Join(join) => return self.join(join, side),
            FromItem::Named {
                name,
                alias,
                is_only,
                ..
            } => {
                self.check_only(name, *is_only)?;
                (self.named(name, alias.as_ref(), side)?, Vec::new(), alias)
            }
            FromItem::Subquery {
                query,
                alias,
                lateral,
            } => {
                let hidden = if *lateral {
                    0
                } else {
                    self.level().items.len()
                };
                let bind = |scope: &mut Self| scope.derived_table(query, alias.as_ref());
                let (Query { relation, columns }, lateral) = self.hiding(hidden, bind)?;
                ((relation, Item::new(None, columns, first)), lateral, alias)
            }
            FromItem::Functions {
                functions,
                alias,
                ordinality,
            } => {
                if let Some(alias) = alias {
                    self.forbid_named_lock(&alias.name, "a function")?;
                }
                let bind = |scope: &mut Self| {
                    scope.functions(functions, alias.as_ref(), *ordinality, first)
                };
                let (bound, lateral) = self.beside(bind)?;
                (bound, lateral, alias)
            }
        };
        match alias {
            Some(alias) if is_function => self.name_function(&mut item, alias, first)?,
            Some(alias) => item.rename(alias)?,
            None => {}
        }
        if side == Side::Nullable {
            item.witness = Some(Expr::Column(first + witness(&mut relation)));
        }
        self.add_item(item, &relation);
        Ok(Piece {
            relation,
            first,
            lateral,
        })
    }

    /// Binds something that may read the items to its left.
    fn beside<T>(&mut self, bind: impl FnOnce(&mut Self) -> Bound<T>) -> Bound<(T, Vec<Capture>)> {
        let clause = Clause::Plain("the FROM clause of their own query");
        self.within(clause, |scope| scope.descend(Boundary::Open, bind))
    }

    fn derived_table(
        &mut self,
        query: &ast::Query,
        alias: Option<&Alias>,
    ) -> Bound<(Query, Vec<Capture>)> {
        let around = Surroundings {
            locking: self.locking_of(alias.map_or("", |alias| &alias.name)),
            defines: None,
        };
        self.beside(|scope| scope.settled(query, around))
    }

    /// `ONLY` changes nothing, except that it would leave a partitioned table no rows.
    pub fn check_only(&self, name: &QualifiedName, is_only: bool) -> Bound<()> {
        match is_only.then(|| self.relation_named(name)) {
            Some(Ok(Named::Table(it))) if it.partitioning.is_some() => Err(
                types::SqlError::unsupported("ONLY before a partitioned table"),
            ),
            _ => Ok(()),
        }
    }

    fn named(
        &mut self,
        name: &QualifiedName,
        alias: Option<&Alias>,
        side: Side,
    ) -> Bound<(Relation, Item)> {
        let (first, called) = (self.level().width, alias.map_or(&name.name, |it| &it.name));
        if let Some(Query { relation, columns }) = self
            .with_query(name)?
            .or_else(|| self.transition_table(name))
        {
            self.forbid_named_lock(called, "a WITH query")?;
            return Ok((relation, Item::new(Some(&name.name), columns, first)));
        }
        let found = self.relation_named(name)?;
        self.need_to_find(&found);
        self.need_rows(&found, !self.locking_of(called).is_empty());
        let (relation, mut item) = match &found {
            Named::Table(table) => {
                self.place_table(table, called, side);
                (
                    Relation::Scan(table.clone()),
                    table_item(
                        table,
                        self.resolver.router(table),
                        first,
                        self.resolver.cluster_version(),
                    ),
                )
            }
            Named::View(view) => {
                let Query { relation, columns } = self.expand_view(view, called)?;
                let item = Item {
                    row_type: Some(view.oid.of_row_type()),
                    ..Item::new(None, columns, first)
                };
                (relation, item)
            }
            Named::Sequence(sequence) => {
                self.forbid_named_lock(called, "a sequence")?;
                let columns = Sequence::COLUMNS.map(|(name, ty)| ResultColumn::new(name, ty));
                (
                    sequence_row(sequence),
                    Item::new(None, columns.into(), first),
                )
            }
            Named::System(system) => {
                self.forbid_named_lock(called, "a system relation")?;
                (Relation::System(*system), system_item(*system, first))
            }
        };
        item.name = Some(name.name.clone());
        item.schema = name.schema.clone().or(found.schema(&self.resolver));
        if alias.is_some_and(|it| !it.columns.is_empty()) {
            item.own_columns = Some(item.columns.clone());
        }
        self.views.know_columns(name, found.oid(), &mut item, first);
        Ok((relation, item))
    }

    /// Puts the stored columns of a table next in the level's row.
    pub fn add_table(&mut self, table: &Rc<Table>, alias: Option<&str>) -> Relation {
        let (relation, name) = (Relation::Scan(table.clone()), alias.unwrap_or(&table.name));
        let schema = Named::Table(table.clone()).schema(&self.resolver);
        let item = Item {
            name: Some(name.to_owned()),
            schema: schema.filter(|_| alias.is_none()),
            ..table_item(
                table,
                self.resolver.router(table),
                self.level().width,
                self.resolver.cluster_version(),
            )
        };
        self.place_table(table, name, Side::Preserved);
        self.add_item(item, &relation);
        relation
    }

    pub fn add_item(&mut self, mut item: Item, relation: &Relation) {
        let earlier = self.levels.iter().flat_map(|level| &level.items);
        item.repeats = earlier.filter(|it| it.shares_a_constant(&item)).count();
        let level = self.level_mut();
        level.items.push(item);
        level.width += relation.width();
    }

    fn place_table(&mut self, table: &Rc<Table>, name: &str, side: Side) {
        let level = self.level_mut();
        level.tables.push(PlacedTable {
            table: table.clone(),
            name: name.to_owned(),
            first_column: level.width,
            is_nullable: side == Side::Nullable,
        });
    }
}

fn table_item(
    table: &Rc<Table>,
    router: Option<Rc<catalog::Router>>,
    first: usize,
    version: base::ClusterVersion,
) -> Item {
    let column = |(position, column): (usize, &catalog::Column)| {
        let description = ResultColumn {
            modifier: column.modifier,
            collation: Derivation::declared(column.ty, column.collation.as_deref()),
            origin: Some((table.oid, column.number)),
            ..ResultColumn::new(&column.name, column.ty)
        };
        ItemColumn::at((first + position, description))
    };
    Item {
        columns: table.visible_columns().map(column).collect(),
        oid: Some(table.oid.0),
        stored: Some(crate::scope::StoredItem {
            table: table.clone(),
            first,
            router,
            xmax: None,
            has_versioned_ctid: version >= base::ClusterVersion::V9,
        }),
        row_type: Some(table.oid.of_row_type()),
        ..Item::default()
    }
}

/// The one row of a sequence that is read as a table.
fn sequence_row(sequence: &Sequence) -> Relation {
    let oid = Expr::Constant(i64::from(sequence.oid.0).into());
    let row = Expr::Apply(Operation::Service(Service::SequenceRow), vec![oid]);
    let field = |index| Expr::Apply(Operation::Field(index), vec![Expr::Column(0)]);
    Relation::Values(vec![vec![row]]).project((0..Sequence::COLUMNS.len()).map(field).collect())
}

fn system_item(relation: pg_catalog::Relation, first: usize) -> Item {
    let column = |((name, ty), number)| ResultColumn {
        collation: Derivation::declared(ty, relation.collation()),
        origin: Some((Oid(relation.oid()), number)),
        ..ResultColumn::new(name, ty)
    };
    let columns = relation.columns().zip(1..).map(column).collect();
    Item {
        oid: Some(relation.oid()),
        ..Item::new(None, columns, first)
    }
}

/// A column of `relation` that is never null, which is added unless a table's key will do.
fn witness(relation: &mut Relation) -> usize {
    if let Relation::Scan(table) = relation {
        return table.key[0];
    }
    let mut row = columns_of(relation);
    row.push(Expr::Constant(true.into()));
    *relation = std::mem::replace(relation, Relation::unit()).project(row);
    relation.width() - 1
}
