//! Bounds the memory of the wide frames that one thread is reading at once.
//!
//! Nothing counts a frame until it has arrived whole, and any number of peers may each be sending
//! one. So a wide frame is read only once it has a [`Place`]. Until then its bytes stay with its sender.
//! A place lapses by itself, so a peer that stops in the middle of a frame holds up nobody for long.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::network::MAX_FRAME_BYTES;
use tokio::time::{Instant, sleep};

/// Up to this length a frame needs no place.
pub const MIN_BYTES: usize = MAX_FRAME_BYTES / 8;
const MAX_ARRIVING_BYTES: usize = 3 * MAX_FRAME_BYTES;
const LAPSES_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(2);

thread_local! {
    static PLACES: RefCell<Vec<Weak<Place>>> = const { RefCell::new(Vec::new()) };
}

/// Leave to read one frame, which is given back when dropped.
pub struct Place {
    bytes: usize,
    lapses: Instant,
}

impl Place {
    pub async fn take(bytes: usize) -> Rc<Self> {
        loop {
            match PLACES.with_borrow_mut(|places| Self::try_take(places, bytes)) {
                Some(place) => return place,
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    fn try_take(places: &mut Vec<Weak<Self>>, bytes: usize) -> Option<Rc<Self>> {
        let now = Instant::now();
        places.retain(|it| it.upgrade().is_some_and(|it| now < it.lapses));
        let taken = places.iter().filter_map(Weak::upgrade).map(|it| it.bytes);
        // Any frame fits that finds room for the largest, so shorter ones cannot starve a long one.
        if taken.sum::<usize>() + MAX_FRAME_BYTES > MAX_ARRIVING_BYTES {
            return None;
        }
        let lapses = now + LAPSES_AFTER;
        let place = Rc::new(Self { bytes, lapses });
        places.push(Rc::downgrade(&place));
        Some(place)
    }
}
