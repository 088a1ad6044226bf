//! Watches what one node asks of the others, and decides what gets through.

use std::cell::Cell;
use std::rc::Rc;

use base::HashMap;
use rpc::{Label, Method};
use sim::{Cluster, Member};
use simhost::Fate;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// The node sends this.
    Sent(Method),
    /// The answer to this is on its way to the node.
    Answered(Method),
}

/// Lets `decide` settle each frame that holds a message of `node`'s or an answer to one.
pub fn tap(cluster: &Cluster, node: &Member, mut decide: impl FnMut(&[Passage]) -> Fate + 'static) {
    let (name, mut calls) = (node.name().to_owned(), HashMap::default());
    cluster.network.intercept(move |frame| {
        let passage = |label| match label {
            Label::Message(method) if frame.from == name => Some(Passage::Sent(method)),
            Label::Request(method, id) if frame.from == name => {
                let method = method.plain();
                calls.insert((frame.to.to_owned(), id), method);
                Some(Passage::Sent(method))
            }
            Label::Reply(id) if frame.to == name => {
                let method = calls.remove(&(frame.from.to_owned(), id));
                method.map(Passage::Answered)
            }
            _ => None,
        };
        let passages: Vec<_> = rpc::labels(frame.bytes).filter_map(passage).collect();
        if passages.is_empty() {
            Fate::Deliver
        } else {
            decide(&passages)
        }
    });
}

/// Gives `fate` to every frame that holds `passage`.
pub fn divert(cluster: &Cluster, node: &Member, passage: Passage, fate: Fate) {
    tap(cluster, node, move |passages| {
        if passages.contains(&passage) {
            fate
        } else {
            Fate::Deliver
        }
    });
}

/// Counts the requests of one kind that `node` sends from now on.
pub fn count_sent(cluster: &Cluster, node: &Member, method: Method) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    tap(cluster, node, move |passages| {
        let sent = passages.iter().filter(|it| **it == Passage::Sent(method));
        counter.set(counter.get() + sent.count());
        Fate::Deliver
    });
    count
}
