# E2. One statement took down the data nodes

Status: mended

**How it showed.** A statement that used a `jsonb` constant of a million elements 50 times took every data node past twice its
memory. With 14 copies, a write held one node's thread after another for seconds.

**Cause.** A constant that the coordinator shares is sent once for each use, and only the encoded size was bounded, though one
byte can become fifty. A write was decoded on the serving thread, so the node fell silent, and the write went to the next replica.

**Fix.** The coordinator works out what a scan or a write will take once decoded, and refuses more than 128 MiB with `54000`
before it sends anything. A data node tries to decode a long request for one slice, and otherwise does so on another thread, where
its memory is watched too (E6). So the node does not fall silent.
Should two nodes fall silent all the same, under a request of over 4 MiB, it goes to no third, and fails with `40001`.

**Test.** `heavy::a_heavy_write_that_silences_its_nodes_is_not_sent_to_them_all`,
`heavy::copies_of_a_constant_that_would_fill_a_data_node_are_not_sent` and
`heavy::a_write_that_is_costly_to_decode_is_decoded_off_the_thread`.

**Cost.** A statement whose constants and parameters take more than 128 MiB at a shard is refused.
