//! A node's copy of the map.

use std::rc::Rc;

use crate::{ClusterMap, ClusterStatus};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no oracle answers")]
pub struct Unavailable;

#[derive(Clone)]
pub struct Client(Rc<ClusterMap>);

impl Client {
    pub fn map(&self) -> Rc<ClusterMap> {
        self.0.clone()
    }

    pub async fn status(&self) -> Result<ClusterStatus, Unavailable> {
        Err(Unavailable)
    }
}
