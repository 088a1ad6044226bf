//! A frozen view with some extents of the same moment, which it reads in place of the store's rows.
//!
//! It takes no lock. A write to one of its extents copies that extent's list of leaves, and one leaf.

use std::ops::ControlFlow;
use std::sync::Arc;

use base::{GroupId, Timestamp};
use bytes::Bytes;
use storage::{ArePast, DiskError, Space, Stretch, View, Visitor};

use crate::extent::Extent;

pub struct Pinned {
    pub beneath: Box<dyn View + Send + Sync>,
    pub group: GroupId,
    /// In order.
    pub extents: Vec<Arc<Extent>>,
}

enum Piece<'a> {
    Gap(&'a [u8], Option<&'a [u8]>),
    Held(&'a Extent, (&'a [u8], &'a [u8])),
}

impl Pinned {
    /// Those that end after `key`.
    fn extents_from(&self, group: GroupId, space: Space, key: &[u8]) -> &[Arc<Extent>] {
        match (group, space) == (self.group, Space::Latest) {
            true => &self.extents[self.extents.partition_point(|it| &it.end[..] <= key)..],
            false => &[],
        }
    }
}

/// The parts of `stretch` that `extents` hold, and the gaps between them, in order. None is empty.
/// The first extent ends after the start of the stretch.
fn pieces<'a>(extents: &'a [Arc<Extent>], stretch: Stretch<'a>) -> Vec<Piece<'a>> {
    let (mut pieces, mut reached) = (Vec::new(), stretch.start);
    let clip = |key: &'a [u8]| stretch.end.map_or(key, |end| end.min(key));
    for extent in extents {
        let (start, end) = (reached.max(&extent.start), clip(&extent.end));
        if start >= end {
            break;
        }
        pieces.extend((reached < start).then_some(Piece::Gap(reached, Some(start))));
        pieces.push(Piece::Held(extent, (start, end)));
        reached = end;
    }
    let has_rest = stretch.end.is_none_or(|end| reached < end);
    pieces.extend(has_rest.then_some(Piece::Gap(reached, stretch.end)));
    pieces
}

/// Walks `stretch` in `extents` alone, and returns false if it comes to a gap.
pub fn walk_extents(
    extents: &[Arc<Extent>],
    stretch: Stretch<'_>,
    are_past: &ArePast<'_>,
    visitor: &mut Visitor<'_>,
) -> bool {
    let mut pieces = pieces(extents, stretch).into_iter();
    while let Some(piece) = stretch.direction.next(&mut pieces) {
        let Piece::Held(extent, keys) = piece else {
            return false;
        };
        if extent
            .walk(keys, stretch.direction, are_past, visitor)
            .is_break()
        {
            break;
        }
    }
    true
}

impl View for Pinned {
    fn get(&self, group: GroupId, space: Space, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        match self.extents_from(group, space, key).first() {
            Some(it) if &it.start[..] <= key => Ok(it.get(key).map(Bytes::copy_from_slice)),
            _ => self.beneath.get(group, space, key),
        }
    }

    fn walk(&self, stretch: Stretch<'_>, visitor: &mut Visitor<'_>) -> Result<(), DiskError> {
        self.walk_present(stretch, &|_| false, visitor)
    }

    fn walk_present(
        &self,
        stretch: Stretch<'_>,
        are_past: &ArePast<'_>,
        visitor: &mut Visitor<'_>,
    ) -> Result<(), DiskError> {
        let extents = self.extents_from(stretch.group, stretch.space, stretch.start);
        let (mut pieces, mut flow) = (
            pieces(extents, stretch).into_iter(),
            ControlFlow::Continue(()),
        );
        while flow.is_continue()
            && let Some(piece) = stretch.direction.next(&mut pieces)
        {
            match piece {
                Piece::Held(extent, keys) => {
                    flow = extent.walk(keys, stretch.direction, are_past, visitor)
                }
                Piece::Gap(start, end) => {
                    let gap = Stretch {
                        start,
                        end,
                        ..stretch
                    };
                    self.beneath.walk(gap, &mut |key, value| {
                        flow = visitor(key, value);
                        flow
                    })?;
                }
            }
        }
        Ok(())
    }

    fn first_replaced_after(
        &self,
        group: GroupId,
        row: &[u8],
        after: Timestamp,
    ) -> Result<Option<(Timestamp, Bytes)>, DiskError> {
        self.beneath.first_replaced_after(group, row, after)
    }
}
