//! Prints `tracing` events with the virtual time and the machine at which they happened.

use std::cell::RefCell;
use std::fmt::{Debug, Write};
use std::rc::{Rc, Weak};

use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Metadata, Subscriber};

use crate::world::World;

thread_local! {
    static WORLD: RefCell<Weak<World>> = const { RefCell::new(Weak::new()) };
    static SPEAKER: RefCell<Option<Rc<str>>> = const { RefCell::new(None) };
}

/// Prints this thread's events until the guard is dropped.
pub(crate) fn start(world: &Rc<World>) -> DefaultGuard {
    WORLD.set(Rc::downgrade(world));
    tracing::subscriber::set_default(Printer)
}

/// Names the machine that events now come from.
pub(crate) fn set_speaker(machine: Option<Rc<str>>) {
    SPEAKER.set(machine);
}

struct Printer;

impl Subscriber for Printer {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &Event<'_>) {
        let now = WORLD.with_borrow(|world| world.upgrade().map(|world| world.now()));
        let speaker = SPEAKER.with_borrow(Clone::clone);
        let (seconds, speaker) = (now.unwrap_or_default().as_secs_f64(), speaker.as_deref());
        let mut line = format!("{seconds:11.6} {:14}", speaker.unwrap_or("-"));
        event.record(&mut |field: &Field, value: &dyn Debug| {
            _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        println!("{line}");
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
