/* console */
WITH waits AS (
    -- A fast transaction's wait begins anew each second, so the age of its blocker counts too.
    SELECT w.pid, blocking_pid, shard,
        concat_ws(' ', CASE locktype WHEN 'relation' THEN 'table' END, coalesce(relname::text, CASE locktype WHEN 'relation' THEN 'lock' ELSE locktype || ' lock' END), key) AS wanted
    FROM ledgerline.lock_waits w LEFT JOIN pg_stat_activity a ON a.pid = blocking_pid
    WHERE waited IS NULL OR waited >= '250 ms' OR xact_start < statement_timestamp() - interval '1 s'
), pairs AS (
    -- A blocker that waits for the same lock may only be ahead in its queue.
    SELECT w.*, ahead.pid IS NOT NULL AS is_queued
    FROM waits w LEFT JOIN (SELECT DISTINCT pid, wanted, shard FROM waits) ahead
        ON (ahead.pid, ahead.wanted, ahead.shard) = (w.blocking_pid, w.wanted, w.shard)
), nameless AS (
    -- Waiters that have no session can be told apart only at one lock.
    SELECT blocking_pid AS pid, max(waiters) AS waiters
    FROM (SELECT blocking_pid, count(*) AS waiters FROM waits WHERE pid IS NULL GROUP BY 1, wanted, shard) it GROUP BY 1
), blockers AS (
    SELECT blocking_pid AS pid, count(DISTINCT pairs.pid) + coalesce(max(waiters), 0) AS blocks,
        min(wanted) FILTER (WHERE NOT is_queued) AS holds
    FROM pairs LEFT JOIN nameless ON nameless.pid = blocking_pid GROUP BY 1
), blocked AS (
    SELECT DISTINCT ON (pid) pid, blocking_pid AS blocked_by, wanted AS wants FROM pairs ORDER BY pid, is_queued, blocking_pid, wanted
), lasting AS (
    -- The head of each queue comes first: it blocks others, and waits for nobody. Sessions that are merely old come last.
    SELECT pid, coordinator, usename AS role, application_name AS application, state, query, xact_start AS began,
        extract(epoch FROM statement_timestamp() - xact_start)::float8 AS age, blocks, holds, blocked_by, wants
    FROM pg_stat_activity JOIN ledgerline.sessions USING (pid)
        LEFT JOIN blockers USING (pid) LEFT JOIN blocked USING (pid)
    WHERE pid <> pg_backend_pid() AND (blocks > 0 OR blocked_by IS NOT NULL OR xact_start < statement_timestamp() - interval '1 s')
    ORDER BY blocks IS NULL AND blocked_by IS NULL, blocks IS NULL, blocked_by IS NOT NULL, blocks DESC, xact_start
), unnamed_waits AS (
    SELECT blocking_pid AS blocked_by, wanted AS wants, count(*) AS waiters FROM waits WHERE pid IS NULL GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 4
), hot_keys AS (
    SELECT relname AS table, key, busy, waiters, shard FROM ledgerline.hot_keys ORDER BY busy + waiters DESC LIMIT 6
), statements AS (
    -- Calls that failed count too, or a statement that always times out would seem to take no time.
    SELECT query, calls + errors AS calls, total_exec_time + failed_exec_time AS total,
        (total_exec_time + failed_exec_time) / greatest(calls + errors, 1) AS mean,
        greatest(max_exec_time, failed_exec_time / greatest(errors, 1)) AS longest,
        errors, round_trips, fast_path_calls, slow_path_reason
    FROM ledgerline.statements WHERE query NOT LIKE '/* console */%'
)
SELECT json_build_object(
    'lasting_count', (SELECT count(*) FROM lasting),
    'lasting', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM lasting LIMIT 8) it),
    'unnamed_waits', (SELECT coalesce(json_agg(it), '[]') FROM unnamed_waits it),
    'hot_keys', (SELECT coalesce(json_agg(it), '[]') FROM hot_keys it),
    'total', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements ORDER BY total DESC LIMIT 8) it),
    'mean', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements ORDER BY mean DESC LIMIT 8) it),
    'errors', (SELECT coalesce(json_agg(it), '[]') FROM (SELECT * FROM statements WHERE errors > 0 ORDER BY errors DESC LIMIT 8) it)
)::text
