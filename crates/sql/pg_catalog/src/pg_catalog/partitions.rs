//! Partitioned tables and indexes, and their bounds as SQL.

use catalog::{IndexKey, Oid, PartitionBound, RangeEnd, Relation, Table};
use types::{Type, Value};

use crate::Mirror;
use crate::class::Class;
use crate::deparse::{Layout, Stored};
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_inherits 2611, Catalog |mirror|
        for (child, parent) in mirror.classes().filter_map(|it| Some((it.oid(), it.parent()?))) =>
        inhrelid oid = child,
        inhparent oid = parent,
        inhseqno int4 = 1,
        inhdetachpending bool = false,
    },
    relation! {
        pg_partitioned_table 3350, Catalog |mirror|
        for (table, it) in mirror.catalog().tables().filter_map(|it| Some((it, it.partitioning.as_ref()?))) =>
        partrelid oid = table.oid,
        partstrat char = it.strategy.keyword()[..1].to_lowercase(),
        partnatts int2 = it.keys.len(),
        partdefid oid = (it.partitions.last().filter(|it| it.0 == PartitionBound::Default)).map_or(Oid(0), |it| it.1),
        partattrs int2vector =
            Vec::from_iter(it.keys.iter().map(|key| key.column().map_or(0, |at| table.columns[at].number))),
        partclass oidvector,
        partcollation oidvector,
        partexprs text,
    },
];

impl Class<'_> {
    /// The table or the index of which it is a partition.
    pub fn parent(self) -> Option<Oid> {
        match self {
            Self::Made(Relation::Table(table)) => Some(table.partition.as_ref()?.parent),
            Self::Made(Relation::Index(table, index)) => original_of(table, index.oid),
            _ => None,
        }
    }

    pub fn is_partitioned(self) -> bool {
        matches!(self, Self::Made(Relation::Table(table) | Relation::Index(table, _)) if table.partitioning.is_some())
    }

    /// Its `relpartbound`.
    pub fn bound(self) -> Option<String> {
        self.table()?
            .partition
            .as_ref()
            .map(|_| Stored::Bound(self.oid()).to_string())
    }
}

/// The parent's index, constraint or trigger from which a partition has `part`.
pub fn original_of(table: &Table, part: Oid) -> Option<Oid> {
    table.partition.as_ref()?.original_of(part)
}

impl Mirror {
    pub(crate) fn partition_key(&self, table: Oid) -> Option<String> {
        let table = self.catalog().table(table)?;
        let partitioning = table.partitioning.as_ref()?;
        let keys = partitioning
            .keys
            .iter()
            .map(|it| self.index_key(table, it, Layout::Exact));
        Some(format!(
            "{} ({})",
            partitioning.strategy.keyword(),
            Vec::from_iter(keys).join(", ")
        ))
    }

    pub(crate) fn partition_constraint(&self, table: Oid) -> Option<String> {
        let table = self.catalog().table(table)?;
        Some(self.spell(
            table,
            &types::Expr::all(table.partition.clone()?.conditions)?,
            Type::Boolean,
        ))
    }

    pub(crate) fn partition_bound(&self, oid: Oid) -> Option<String> {
        let parent = self.catalog().table(oid)?.partition.as_ref()?.parent;
        let parent = self.catalog().table(parent)?.partitioning.as_ref()?;
        let literal = |value: &Value, key: &IndexKey| {
            let text = self.constant(value, Some(key.ty));
            text.rsplit_once("::").map_or(&*text, |it| it.0).to_owned()
        };
        let ends = |all: &[RangeEnd]| {
            let each = all.iter().zip(&parent.keys).map(|(end, key)| match end {
                RangeEnd::Min => "MINVALUE".to_owned(),
                RangeEnd::At(value) => literal(value, key),
                RangeEnd::Max => "MAXVALUE".to_owned(),
            });
            Vec::from_iter(each).join(", ")
        };
        Some(match &parent.partitions.iter().find(|it| it.1 == oid)?.0 {
            PartitionBound::Range(from, to) => {
                format!("FOR VALUES FROM ({}) TO ({})", ends(from), ends(to))
            }
            PartitionBound::List(values) => {
                format!(
                    "FOR VALUES IN ({})",
                    Vec::from_iter(values.iter().map(|it| literal(it, &parent.keys[0]))).join(", ")
                )
            }
            PartitionBound::Hash { modulus, remainder } => {
                format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
            }
            PartitionBound::Default => "DEFAULT".to_owned(),
        })
    }
}
