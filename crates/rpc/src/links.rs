//! A node's links to its peers, made when first needed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::{Address, ClusterId, HashMap, Host};

use crate::Link;
use crate::pacer::Pacer;

#[derive(Clone)]
pub struct Links {
    pub(crate) host: Host,
    pub(crate) cluster: Rc<Cell<Option<ClusterId>>>,
    pub(crate) pacer: Rc<Pacer>,
    links: Rc<RefCell<HashMap<(Address, Lane), Link>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Quick,
    Bulk,
}

impl Links {
    pub fn new(host: &Host) -> Self {
        Self {
            host: host.clone(),
            cluster: Rc::default(),
            pacer: Rc::default(),
            links: Rc::default(),
        }
    }

    /// From now on, this node's links and server speak for `cluster`, and refuse all others.
    pub fn set_cluster(&self, cluster: ClusterId) {
        self.cluster.set(Some(cluster));
    }

    pub fn to(&self, address: &Address) -> Link {
        self.link(address, Lane::Quick)
    }

    /// A link with a connection of its own, so that long copies hold up nothing else.
    pub fn bulk_to(&self, address: &Address) -> Link {
        self.link(address, Lane::Bulk)
    }

    fn link(&self, address: &Address, lane: Lane) -> Link {
        let mut links = self.links.borrow_mut();
        let link = links.entry((address.clone(), lane));
        link.or_insert_with(|| Link::new(self, address)).clone()
    }
}
