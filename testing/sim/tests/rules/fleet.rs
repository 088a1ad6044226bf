//! What saves a large cluster packets, and what happens when a relay fails.

use std::time::Duration;

use sim::{Cluster, Fleet, Layout};
use simhost::Sim;

use crate::stage::prove;

const FLEET: Fleet = Fleet {
    data_nodes: 24,
    rate: 18_000,
    direct_peers: 24,
};

#[test]
fn coordinators_that_send_in_rounds_share_log_entries() {
    let packets = FLEET.count_packets();
    println!("{packets}");
    assert!(packets.transfers_each_second() > 16_000.0, "{packets}");
    assert!(packets.for_each_transfer() < 2.2, "{packets}");
    assert!(packets.latency(99) < Duration::from_millis(35), "{packets}");
}

#[test]
fn relays_spare_a_coordinator_frames() {
    let packets = Fleet {
        direct_peers: 12,
        ..FLEET
    }
    .count_packets();
    println!("{packets}");
    assert!(packets.transfers_each_second() > 16_000.0, "{packets}");
    // Three coordinators send to three relays in each round of 12 ms. Directly it would be 6,000.
    assert!(packets.between("coordinator", "data") < 1200.0, "{packets}");
}

#[test]
fn a_relay_that_cannot_reach_a_peer_is_left_out() {
    prove(&["keep-to-a-failed-relay"], |bug| {
        base::probe::plant(bug);
        let sim = Sim::new(0);
        sim.run(async {
            let mut layout = Layout {
                data_nodes: 6,
                shards: 6,
                ..Layout::default()
            };
            layout.settings.direct_peers = 2;
            let cluster = Cluster::start(&sim, &layout).await;
            let mut client = cluster.connect(0).await.unwrap();
            let table = "CREATE TABLE counts (id int PRIMARY KEY, count int)";
            client.execute(table).await.unwrap();
            client
                .execute("INSERT INTO counts SELECT generate_series(1, 99), 0")
                .await
                .unwrap();
            let relays =
                (cluster.map()).usual_relays(cluster.coordinators[0].node().unwrap().id(), 2);
            let at = |address| {
                cluster
                    .members()
                    .find(|it| it.address() == address)
                    .unwrap()
            };
            for (peer, relay) in relays {
                if at(peer.clone()).role() == node::Role::Data {
                    cluster.network.cut(at(peer), at(relay));
                }
            }
            for limit_ms in [3000].into_iter().chain([200; 12]) {
                let update = client.execute("UPDATE counts SET count = count + 1");
                let limit = Duration::from_millis(limit_ms);
                sim.host().timeout(limit, update).await.unwrap().unwrap();
                sim.sleep(Duration::from_secs(1)).await;
            }
        });
    });
}
