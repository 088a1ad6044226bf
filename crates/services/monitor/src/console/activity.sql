/* console */
WITH waits AS (
    SELECT pid, blocking_pid, waited, concat_ws(' ', coalesce(relname::text, locktype || ' lock'), key) AS wanted
    FROM ledgerline.lock_waits
    WHERE waited IS NULL OR waited >= '250 ms'
), blockers AS (
    SELECT blocking_pid AS pid, count(*) AS blocks, min(wanted) AS holds FROM waits GROUP BY 1
), blocked AS (
    SELECT pid, min(blocking_pid) AS blocked_by, min(wanted) AS wants FROM waits GROUP BY 1
), lasting AS (
    -- The head of each queue comes first: it blocks others, and waits for nobody.
    SELECT pid, coordinator, usename AS role, application_name AS application, state, query,
        extract(epoch FROM statement_timestamp() - xact_start)::float8 AS age, blocks, holds, blocked_by, wants
    FROM pg_stat_activity JOIN ledgerline.sessions USING (pid)
        LEFT JOIN blockers USING (pid) LEFT JOIN blocked USING (pid)
    WHERE pid <> pg_backend_pid() AND (blocks > 0 OR xact_start < statement_timestamp() - interval '1 s')
    ORDER BY blocks IS NULL, blocked_by IS NOT NULL, blocks DESC, xact_start
), hot_keys AS (
    SELECT relname AS table, key, busy, waiters, shard FROM ledgerline.hot_keys ORDER BY busy + waiters DESC LIMIT 6
), statements AS (
    SELECT query, calls, total_exec_time AS total, mean_exec_time AS mean, max_exec_time AS longest,
        errors, round_trips, fast_path_calls, slow_path_reason
    FROM ledgerline.statements WHERE query NOT LIKE '/* console */%'
)
SELECT json_build_object(
    'lasting_count', (SELECT count(*) FROM lasting),
    'lasting', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM lasting LIMIT 8) it),
    'hot_keys', (SELECT coalesce(json_agg(it), '[]') FROM hot_keys it),
    'total', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements ORDER BY total DESC LIMIT 8) it),
    'mean', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements ORDER BY mean DESC LIMIT 8) it),
    'errors', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements WHERE errors > 0 ORDER BY errors DESC LIMIT 8) it)
)::text
