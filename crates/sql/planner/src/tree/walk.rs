//! The inputs of each operator of a [`Tree`], and the questions that are asked of all of them.

use std::rc::Rc;

use super::{Grouping, Limit, Lock, ProjectSet, Scan, Tree, Window};

/// Lists the inputs of `$tree`, as shared or as mutable references.
macro_rules! inputs {
    ($tree:expr, $iter:ident, $($mutable:tt)?) => {
        match $tree {
            Tree::Scan(_)
            | Tree::System { .. }
            | Tree::Values { .. }
            | Tree::Common { .. }
            | Tree::Working { .. } => Vec::new(),
            Tree::Compute { input, .. }
            | Tree::Distinct { input, .. }
            | Tree::Sort { input, .. }
            | Tree::ProjectSet(ProjectSet { input, .. })
            | Tree::Grouping(Grouping { input, .. })
            | Tree::Window(Window { input, .. })
            | Tree::Limit(Limit { input, .. })
            | Tree::Lock(Lock { input, .. }) => vec![input],
            Tree::Region(region) => {
                region.members.$iter().map(|it| &$($mutable)? it.shaped.tree).collect()
            }
            Tree::Append { sides, .. } => sides.$iter().map(|it| &$($mutable)? it.tree).collect(),
            Tree::FullJoin { sides, .. }
            | Tree::Tally { sides, .. }
            | Tree::Recursive { sides, .. } => {
                sides.$iter().map(|it| &$($mutable)? it.tree).collect()
            }
        }
    };
}

impl Tree {
    pub(super) fn inputs(&self) -> Vec<&Rc<Self>> {
        inputs!(self, iter,)
    }

    pub(super) fn inputs_mut(&mut self) -> Vec<&mut Rc<Self>> {
        inputs!(self, iter_mut, mut)
    }

    /// Whether it has a LIMIT or an OFFSET, at any depth, that may drop rows.
    pub fn has_limit(&self) -> bool {
        matches!(self, Self::Limit(it) if it.may_drop_rows())
            || self.inputs().iter().any(|it| it.has_limit())
    }

    /// Whether the first relation that it reads is a table.
    pub(super) fn starts_at_a_table(&self) -> bool {
        match self.inputs().first() {
            Some(input) => input.starts_at_a_table(),
            None => matches!(self, Self::Scan(_)),
        }
    }

    /// Its one scan, if it only filters that scan's rows and adds columns to them.
    pub fn only_scan(&self) -> Option<&Scan> {
        match (self, &self.inputs()[..]) {
            (Self::Scan(scan), _) => Some(scan),
            (Self::Compute { .. } | Self::Region(_), [input]) => input.only_scan(),
            _ => None,
        }
    }
}
