//! `pg_stats`. It shows values from a table's rows, and so only the columns that the role may read.

use std::rc::Rc;

use catalog::{Extent, Object, Privileges, Table};
use types::statistics::Profile;
use types::{Expr, Value};

use super::{Need, Observed};
use crate::cell::unless_empty;
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[relation! {
    pg_stats 12053, Statistics(Need::Profiles) |seen| for it in &seen.columns =>
    schemaname name = seen.mirror.schema_name(it.table.schema),
    tablename name = &it.table.name,
    attname name = &it.table.columns[it.position].name,
    inherited bool = false,
    null_frac float4 = it.null_share,
    avg_width int4 = it.average_bytes,
    n_distinct float4 = it.distinct,
    most_common_vals _text = unless_empty(it.common.iter().map(|it| &it.0)),
    most_common_freqs _float4 = unless_empty(it.common.iter().map(|it| it.1)),
    histogram_bounds _text = unless_empty(&it.bounds),
    correlation float4, most_common_elems _text, most_common_elem_freqs _float4, elem_count_histogram _float4,
}];

pub(super) struct Summary {
    table: Rc<Table>,
    position: usize,
    null_share: f32,
    average_bytes: Option<i32>,
    /// If it grows with the table, it is minus its share of the rows.
    distinct: f32,
    common: Vec<(String, f32)>,
    bounds: Vec<String>,
}

impl Observed {
    /// Those of which the role may read any column.
    pub fn readable_tables(&self) -> Vec<Rc<Table>> {
        (self
            .judge
            .tables()
            .filter(|it| self.may_read(it, Extent::AnyColumn))
            .cloned())
        .collect()
    }

    pub fn add_profile(&mut self, table: &Rc<Table>, profile: &Profile) {
        for (position, column) in table.visible_columns() {
            let all = profile.distribution(&Expr::Column(position), &table.padding);
            if all.is_empty() || !self.may_read(table, Extent::Column(column.number)) {
                continue;
            }
            let ((common, bounds), null_share) =
                (all.summary(column.ty), all.share_of(&Value::Null));
            let grows = all.distinct > profile.rows / 10.0;
            self.columns.push(Summary {
                table: table.clone(),
                position,
                null_share: null_share as f32,
                average_bytes: profile
                    .average_bytes(position)
                    .map(|it| (it / (1.0 - null_share)).round() as i32),
                distinct: if grows {
                    -all.distinct / profile.rows
                } else {
                    all.distinct.round()
                } as f32,
                common: common
                    .iter()
                    .map(|(value, share)| (value.to_string(), *share as f32))
                    .collect(),
                bounds: bounds.iter().map(ToString::to_string).collect(),
            });
        }
    }

    fn may_read(&self, table: &Rc<Table>, extent: Extent) -> bool {
        let rights = self.judge.rights(self.mirror.namespace.actor.current);
        rights.has(Privileges::SELECT, &Object::Table(table.clone()), extent)
    }
}
