//! Decides how large one scan's pages are and how many are on their way, within its [allowance](super::page_memory).

use std::cell::Cell;
use std::rc::Rc;

use types::Selected;

use super::fetch::{Fetched, LARGE_PAGE_BYTES, PAGE_GROWTH, size_bytes};
use super::page_memory::{Account, Reservation};

const LEAST_PAGE_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// Rows in any order. A page may be made smaller, or be put off.
    Rows,
    /// Rows that are merged, for which a page of every shard's is needed at once. It may be made smaller.
    Merged,
    /// Partial groups. A page may be put off. A smaller one would pass fewer rows, and might be no shorter.
    Groups,
}

pub struct Window {
    pub account: Rc<Account>,
    pub shape: Shape,
    /// The most pages that the scan has wanted at once.
    lanes: Cell<usize>,
    /// The size of the latest page to arrive.
    page_bytes: Cell<usize>,
    /// The size of that page's last row, by which it may have passed its bound. For groups, that of the page.
    indivisible_bytes: Cell<usize>,
    /// How many pages have arrived that the reader has yet to take.
    arrived: Cell<usize>,
}

/// Room for one page, from before it is asked for until its reader has done with it.
pub struct Place {
    /// The size at which its shard must end it.
    pub most_bytes: usize,
    pub reservation: Reservation,
    is_filled: bool,
}

impl Window {
    pub fn new(account: Rc<Account>, shape: Shape) -> Self {
        Self {
            account,
            shape,
            lanes: Cell::new(1),
            page_bytes: Cell::new(0),
            indivisible_bytes: Cell::new(0),
            arrived: Cell::new(0),
        }
    }

    pub fn note_lanes(&self, count: usize) {
        self.lanes.update(|most| most.max(count));
    }

    /// What fits if every lane has one page on its way, and in a merge one more waiting.
    pub fn even_bytes(&self) -> usize {
        let pages = match self.shape {
            Shape::Merged => 2 * self.lanes.get(),
            Shape::Rows | Shape::Groups => self.lanes.get() + 1,
        };
        (self.account.allowance() / pages).clamp(LEAST_PAGE_BYTES, LARGE_PAGE_BYTES)
    }

    /// A place for a page of up to `wanted_bytes`. The scan's only page is never refused one.
    pub fn reserve(&self, wanted_bytes: usize, is_only: bool) -> Option<Place> {
        let allowance = self.account.allowance();
        // Once its pages prove full, a scan does better with a few large ones than with many small ones.
        let grown_bytes = match self.shape {
            Shape::Rows => (PAGE_GROWTH * self.page_bytes.get()).min(allowance / 4),
            Shape::Merged | Shape::Groups => 0,
        };
        let fitting_bytes = self.even_bytes().max(grown_bytes).min(LARGE_PAGE_BYTES);
        let most_bytes = match self.shape == Shape::Groups || fitting_bytes == LARGE_PAGE_BYTES {
            true => wanted_bytes,
            false => wanted_bytes.min(fitting_bytes),
        };
        let bytes = (wanted_bytes.min(fitting_bytes)).max(self.indivisible_bytes.get());
        let fits = self.account.held_bytes() + bytes <= allowance;
        (fits || is_only || self.shape == Shape::Merged).then(|| Place {
            most_bytes,
            reservation: self.account.reserve(bytes),
            is_filled: false,
        })
    }

    /// Charges a page that has arrived at its real size, and says whether it may be kept. The first pages are asked
    /// for before anyone knows how wide a row is. If they are far too large, all but one are read again later.
    pub fn fill(&self, place: &mut Place, page: &Fetched) -> bool {
        let (mut bytes, mut indivisible_bytes) = (0, 0);
        for part in &page.selected {
            let (whole, last) = match part {
                Selected::Rows(rows) => {
                    let (last, others) = (rows.split_last()).map_or((0, 0), |(last, others)| {
                        (types::row::held_bytes(last), size_bytes(others))
                    });
                    (last + others, last)
                }
                Selected::Groups(groups) => (groups.size_bytes(), groups.size_bytes()),
            };
            (bytes, indivisible_bytes) = (bytes + whole, indivisible_bytes.max(last));
        }
        self.page_bytes.set(bytes);
        self.indivisible_bytes.set(indivisible_bytes);
        let held_before = self.account.held_bytes();
        place.reservation.resize(bytes);
        let is_excessive = indivisible_bytes > place.most_bytes.min(self.even_bytes())
            && self.account.held_bytes() > held_before.max(2 * self.account.allowance());
        if is_excessive && self.arrived.get() > 0 && self.shape != Shape::Merged {
            place.reservation.resize(0);
            return false;
        }
        place.is_filled = true;
        self.arrived.update(|count| count + 1);
        true
    }

    /// Is called when the reader takes a page. It holds the page for as long as it keeps the reservation.
    pub fn hand_over(&self, place: Place) -> Reservation {
        self.arrived
            .update(|count| count - usize::from(place.is_filled));
        place.reservation
    }
}
