//! A state machine that keeps the list of its commands, and a witness that compares all replicas.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;

use base::{GroupId, Term};
use multiraft::{Leadership, StateMachine};
use storage::{Batch, DiskError, Space, View};

/// What any replica of one group has ever done.
#[derive(Default)]
pub struct Witness {
    /// Once any replica has applied a command, every replica must apply it, at the same place.
    pub commands: Vec<Vec<u8>>,
    pub terms_led: BTreeSet<Term>,
}

/// What a story can see of one boot of one replica.
#[derive(Default)]
pub struct Window {
    pub leadership: Option<Leadership>,
    pub length: usize,
    pub loads: usize,
}

pub struct Toy {
    pub group: GroupId,
    pub witness: Rc<RefCell<Witness>>,
    pub window: Rc<RefCell<Window>>,
    /// The commands at odd places wait here for the next save. The rest are written at once, so
    /// that the store runs ahead of its mark as a shard's does.
    pub unsaved: Vec<(usize, Vec<u8>)>,
}

impl StateMachine for Toy {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        let (commands, length) = contents(store, self.group)?;
        let witness = &self.witness.borrow().commands;
        let ahead = witness.iter().enumerate().skip(length);
        let ahead = ahead.filter(|(place, _)| place.is_multiple_of(2));
        let expected = witness[..length].iter().chain(ahead.map(|(_, it)| it));
        assert!(commands.len() >= length, "loaded part of a store");
        let is_prefix = expected.take(commands.len()).eq(&commands);
        assert!(is_prefix, "loaded a store that no replica ever had");
        let mut window = self.window.borrow_mut();
        window.length = length;
        window.loads += 1;
        self.unsaved.clear();
        Ok(())
    }

    fn apply(&mut self, command: &[u8], batch: &mut Batch) {
        let mut window = self.window.borrow_mut();
        let commands = &mut self.witness.borrow_mut().commands;
        let place = window.length;
        if place == commands.len() {
            commands.push(command.to_vec());
        }
        assert!(commands[place] == command, "replicas differ at {place}");
        window.length += 1;
        if place.is_multiple_of(2) {
            batch.put(
                self.group,
                Space::Latest,
                &[&place.to_be_bytes()],
                &[command],
            );
        } else {
            self.unsaved.push((place, command.to_vec()));
        }
    }

    fn save(&mut self, batch: &mut Batch) {
        for (place, command) in self.unsaved.drain(..) {
            let key = place.to_be_bytes();
            batch.put(self.group, Space::History, &[&key], &[&command]);
        }
        let length = self.window.borrow().length.to_be_bytes();
        batch.put(self.group, Space::State, &[b"length"], &[&length]);
    }

    fn lead(&mut self, leadership: Leadership) {
        let (mut witness, mut window) = (self.witness.borrow_mut(), self.window.borrow_mut());
        let term = leadership.term();
        assert!(witness.terms_led.insert(term), "two leaders in term {term}");
        if witness.terms_led.last() == Some(&term) {
            assert_eq!(
                window.length,
                witness.commands.len(),
                "a leader lacks commands"
            );
        }
        assert!(window.leadership.replace(leadership).is_none());
    }

    fn follow(&mut self) {
        let ended = self.window.borrow_mut().leadership.take();
        assert!(ended.is_some_and(|leadership| !leadership.is_current()));
    }
}

/// The commands in a store, and how many the store says that it has.
pub fn contents(store: &dyn View, group: GroupId) -> Result<(Vec<Vec<u8>>, usize), DiskError> {
    let mut rows = Vec::new();
    for space in [Space::Latest, Space::History] {
        store.scan(group, space, &[], None, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
    }
    // A key with no value stands for garbage.
    rows.retain(|(_, value)| !value.is_empty());
    rows.sort();
    let length = store.get(group, Space::State, b"length")?;
    let length = length.map_or(0, |bytes| {
        usize::from_be_bytes(bytes[..].try_into().unwrap())
    });
    Ok((rows.into_iter().map(|(_, value)| value).collect(), length))
}
