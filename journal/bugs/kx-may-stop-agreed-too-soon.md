# KX. `may-stop` could agree while another node was losing its vote

Status: mended

**Who found it.** The simulator, before release 0.4.0, whose known issues then asked for a pause of 2 s.

**How it showed.** For 2 s after a node's return, or while one of its links was cut, `may-stop` agreed that a second could stop. Their groups could then wait for it.

**Cause.** It took the demoted from the oracles' reports, which may be a second old, and overlooked a link that was still silent. It also overlooked a store that was known to be damaged.

**Fix.** It asks the leaders themselves, and refuses while a link that the others need is cut, or one of their stores is damaged.

**Cost.** It refuses more often.

**Test.** `zones::no_node_may_stop_while_another_is_about_to_lose_its_vote` and `zones::a_node_may_stop_as_soon_as_it_is_told_so_whenever_another_returned`. For a damaged store, `rot::no_node_may_stop_while_the_others_stores_are_damaged`.
