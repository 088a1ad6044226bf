-- task: a wallet by its key
-- given: [777]
SELECT * FROM wallets WHERE id = $1;

-- task: a user by email, with wallets
-- given: ["user777@example.com"]
SELECT u.name, w.currency, w.balance FROM users u JOIN wallets w ON w.user_id = u.id WHERE u.email = $1;

-- task: a transfer by reference, with both names
SELECT t.amount, a.name, b.name FROM transfers t JOIN wallets p ON p.id = t.payer JOIN users a ON a.id = p.user_id
JOIN wallets q ON q.id = t.payee JOIN users b ON b.id = q.user_id WHERE t.reference = md5('4242');

-- task: a user's worth in euros
-- given: [777]
SELECT sum(w.balance * c.rate) FROM wallets w JOIN currencies c ON c.code = w.currency WHERE w.user_id = $1;

-- task: a user's latest transfers
-- given: [2777]
SELECT t.id FROM wallets w JOIN transfers t ON t.payer = w.id WHERE w.user_id = $1 ORDER BY t.created_at DESC LIMIT 50;

-- task: a user's latest settled transfers, by a subquery
-- given: [2777]
SELECT * FROM transfers WHERE status = 'settled' AND payer IN (SELECT id FROM wallets WHERE user_id = $1) ORDER BY created_at DESC LIMIT 50;

-- task: a payer's settled transfers
-- given: [2777]
SELECT * FROM transfers WHERE payer = $1 AND status = 'settled';

-- task: the latest of a common status
-- given: ["settled"]
SELECT * FROM transfers WHERE status = $1 ORDER BY created_at DESC LIMIT 50;

-- task: the latest of a rare status
-- given: ["disputed"]
SELECT * FROM transfers WHERE status = $1 ORDER BY created_at DESC LIMIT 50;

-- task: a small payee's pending transfers
-- given: [2777, "pending"]
SELECT id, amount FROM transfers WHERE payee = $1 AND status = $2;

-- task: the largest payee's pending transfers
-- given: [1, "pending"]
SELECT id, amount FROM transfers WHERE payee = $1 AND status = $2;

-- task: a wallet's transfers either way
-- given: [2777]
SELECT * FROM transfers WHERE payer = $1 OR payee = $1 ORDER BY created_at DESC LIMIT 20;

-- task: the largest wallet's transfers either way
-- given: [1]
SELECT * FROM transfers WHERE payer = $1 OR payee = $1 ORDER BY created_at DESC LIMIT 20;

-- task: a user's transfers either way
SELECT id, amount FROM transfers WHERE payer IN (SELECT id FROM wallets WHERE user_id = 777) OR payee IN (SELECT id FROM wallets WHERE user_id = 777)
ORDER BY created_at DESC, id LIMIT 20;

-- task: the same, by a join
SELECT t.id, amount FROM transfers t JOIN wallets w ON w.id IN (payer, payee) WHERE user_id = 777 ORDER BY created_at DESC, t.id LIMIT 20;

-- task: a page of a statement
SELECT p.created_at, p.amount, t.reference FROM postings p JOIN transfers t ON t.id = p.transfer_id
WHERE p.wallet_id = 12 AND p.created_at < '2025-07-01' ORDER BY p.created_at DESC, p.id DESC LIMIT 25;

-- task: a page after a pair of keys
SELECT id, amount FROM transfers WHERE (created_at, id) < ('2025-06-01', 999999999) ORDER BY created_at DESC, id DESC LIMIT 25;

-- task: a deep page by offset
SELECT id, amount FROM transfers ORDER BY created_at DESC LIMIT 25 OFFSET 5000;

-- task: a page by time and a tie-breaker
SELECT id FROM transfers ORDER BY created_at DESC, amount LIMIT 20;

-- task: a search with optional filters
-- given: [2777, null, null]
SELECT id FROM transfers WHERE ($1::bigint IS NULL OR payer = $1) AND ($2::bigint IS NULL OR payee = $2) AND ($3::text IS NULL OR status = $3) ORDER BY id LIMIT 50;

-- task: names that begin alike
-- given: ["nab%"]
SELECT id, name FROM users WHERE lower(name) LIKE $1;

-- task: names that hold some letters
SELECT id FROM users WHERE name ILIKE '%abc%';

-- task: postings for a list of 1,000
SELECT * FROM postings WHERE transfer_id IN ({1000 times: #07,});

-- task: postings for an array of 1,000
-- given: [{"range": [5, 100000, 100]}]
SELECT * FROM postings WHERE transfer_id = ANY ($1::bigint[]);

-- task: wallets for an array of 500
-- given: [{"range": [1, 5000, 10]}]
SELECT * FROM wallets WHERE id = ANY ($1::bigint[]);

-- task: a wallet's balance on a date
SELECT sum(amount) FROM postings WHERE wallet_id = 120 AND created_at < '2025-07-01';

-- task: a wallet's running balance
SELECT id, sum(amount) OVER (ORDER BY created_at, id) FROM postings WHERE wallet_id = 120;

-- task: a wallet's spending by month
SELECT date_trunc('month', created_at), count(*), sum(amount) FROM transfers WHERE payer = 12 GROUP BY 1 ORDER BY 1;

-- task: a payer's usual payees
SELECT u.name, count(*) FROM transfers t JOIN wallets w ON w.id = t.payee JOIN users u ON u.id = w.user_id WHERE t.payer = 12 GROUP BY u.id ORDER BY 2 DESC, u.id LIMIT 5;

-- task: each merchant's last three payments
SELECT w.id, t.id FROM wallets w, LATERAL (SELECT id FROM transfers WHERE payee = w.id ORDER BY created_at DESC LIMIT 3) t WHERE w.kind = 'merchant';

-- task: a page of users, with counts of wallets
SELECT u.id, (SELECT count(*) FROM wallets w WHERE w.user_id = u.id) FROM users u WHERE u.id > 1000 ORDER BY u.id LIMIT 50;

-- task: whom a user has referred, at any depth
WITH RECURSIVE tree AS (SELECT id FROM users WHERE id = 50 UNION ALL SELECT u.id FROM users u JOIN tree ON u.referrer = tree.id) SELECT count(*) FROM tree;

-- task: the first and the last transfer
SELECT min(created_at), max(created_at) FROM transfers;

-- task: a day's totals by currency
SELECT currency, count(*), sum(amount) FROM transfers WHERE created_at >= '2025-03-03' AND created_at < '2025-03-04' GROUP BY 1;

-- task: a week's busiest payers
SELECT payer, count(*) FROM transfers WHERE created_at >= timestamptz '2026-01-01Z' - interval '7 days' GROUP BY 1 HAVING count(*) > 5 ORDER BY 2 DESC, 1 LIMIT 20;

-- task: disputes, with their payers
SELECT t.id, u.email FROM transfers t JOIN wallets w ON w.id = t.payer JOIN users u ON u.id = w.user_id WHERE t.status = 'disputed';

-- task: recent payments from frozen wallets
SELECT t.id FROM transfers t JOIN wallets w ON w.id = t.payer WHERE w.is_frozen AND t.created_at >= '2025-12-01';

-- task: gold users who have had a failure
SELECT u.id FROM users u WHERE tier = 'gold' AND EXISTS (SELECT FROM wallets w JOIN transfers t ON t.payer = w.id WHERE w.user_id = u.id AND t.status = 'failed');

-- task: the most urgent job
SELECT id FROM jobs WHERE state = 'ready' ORDER BY priority DESC, run_at LIMIT 1 FOR UPDATE SKIP LOCKED;

-- task: the oldest failed jobs
SELECT id FROM jobs WHERE state = 'failed' ORDER BY run_at LIMIT 10;

-- task: settle what is pending
UPDATE transfers SET status = 'settled' WHERE status = 'pending';

-- task: a payroll by an array
-- given: [{"range": [1001, 4001]}]
UPDATE wallets SET balance = balance + 25 WHERE id = ANY ($1::bigint[]);

-- task: freeze the wallets of many users
-- given: [{"range": [1001, 3001]}]
UPDATE wallets SET is_frozen = true WHERE user_id = ANY ($1::bigint[]);

-- task: a bulk update by CASE
UPDATE wallets SET balance = CASE {1000 times: WHEN id = # THEN #.25} END WHERE id IN ({1000 times: #,});

-- task: release expired holds
WITH gone AS (DELETE FROM holds WHERE expires_at < '2025-12-02' RETURNING wallet_id, amount)
UPDATE wallets w SET balance = balance + g.total FROM (SELECT wallet_id, sum(amount) AS total FROM gone GROUP BY 1) g WHERE w.id = g.wallet_id;

-- report: the trial balance
SELECT count(*), sum(amount), sum(amount) FILTER (WHERE amount > 0) FROM postings;

-- report: volume by month, currency and status
SELECT date_trunc('month', created_at), currency, status, count(*), sum(amount), round(avg(amount), 2) FROM transfers GROUP BY 1, 2, 3;

-- report: volume by channel
SELECT details ->> 'channel', count(*), max(amount) FROM transfers GROUP BY 1;

-- report: volume in euros
SELECT t.status, sum(t.amount * c.rate) FROM transfers t JOIN currencies c ON c.code = t.currency GROUP BY 1;

-- report: the largest payee's takings by day
SELECT created_at::date, sum(amount) FROM transfers WHERE payee = 1 AND status = 'settled' GROUP BY 1 ORDER BY 1;

-- report: the largest transfers
SELECT id, amount FROM transfers ORDER BY amount DESC, id LIMIT 100;

-- report: transfers of amounts on a watch list
SELECT count(*) FROM transfers WHERE amount IN ({2000 times: #.99,});

-- report: active payers by month
SELECT date_trunc('month', created_at), count(DISTINCT payer), count(*) FROM transfers GROUP BY 1 ORDER BY 1;

-- report: the users who spend most
SELECT u.id, u.name, sum(t.amount) AS spent FROM users u JOIN wallets w ON w.user_id = u.id JOIN transfers t ON t.payer = w.id GROUP BY u.id ORDER BY spent DESC, u.id LIMIT 20;

-- report: flows between countries
SELECT a.country, b.country, count(*), sum(t.amount) FROM transfers t JOIN wallets p ON p.id = t.payer JOIN users a ON a.id = p.user_id
JOIN wallets q ON q.id = t.payee JOIN users b ON b.id = q.user_id GROUP BY 1, 2;

-- report: a month's general ledger
SELECT w.kind, w.currency, t.status, sum(p.amount) FROM postings p JOIN wallets w ON w.id = p.wallet_id JOIN transfers t ON t.id = p.transfer_id
WHERE p.created_at >= '2025-03-01' AND p.created_at < '2025-04-01' GROUP BY 1, 2, 3;

-- report: every wallet against its postings
SELECT count(*), sum(w.balance - coalesce(p.total, 0)) FROM wallets w LEFT JOIN (SELECT wallet_id, sum(amount) AS total FROM postings GROUP BY 1) p ON p.wallet_id = w.id
WHERE w.balance <> coalesce(p.total, 0);

-- report: the same, by a join and HAVING
SELECT w.id FROM wallets w LEFT JOIN postings p ON p.wallet_id = w.id GROUP BY w.id HAVING coalesce(sum(p.amount), 0) > 100 * w.balance + 50000;

-- report: the same, by a subquery
SELECT count(*) FROM wallets w WHERE balance <> (SELECT coalesce(sum(amount), 0) FROM postings p WHERE p.wallet_id = w.id);

-- report: the same, by a lateral join
SELECT w.id FROM wallets w, LATERAL (SELECT sum(amount) AS total FROM postings WHERE wallet_id = w.id) p WHERE total <> balance;

-- report: net flows, by a union
SELECT sum(abs(net)) FROM (SELECT sum(amount) AS net FROM (SELECT payee AS wallet, amount FROM transfers UNION ALL SELECT payer, -amount FROM transfers) legs GROUP BY wallet) nets;

-- report: the daily reconciliation
SELECT count(*), sum(total), max(entries) FROM (SELECT wallet_id, created_at::date, sum(amount) AS total, count(*) AS entries FROM postings GROUP BY 1, 2) days;

-- report: transfers that do not balance
SELECT transfer_id FROM postings GROUP BY 1 HAVING sum(amount) <> 0 OR count(*) <> 2;

-- report: postings with no transfer
SELECT p.id FROM postings p LEFT JOIN transfers t ON t.id = p.transfer_id WHERE t.id IS NULL;

-- report: transfers and postings, by a full join
SELECT t.id, p.transfer_id FROM transfers t FULL JOIN (SELECT transfer_id, max(amount) AS paid FROM postings GROUP BY 1) p ON p.transfer_id = t.id WHERE t.amount IS DISTINCT FROM p.paid;

-- report: dormant wallets
SELECT count(*) FROM wallets w WHERE NOT EXISTS (SELECT FROM postings p WHERE p.wallet_id = w.id AND p.created_at >= '2025-10-01');

-- report: wallets that have never paid
SELECT count(*) FROM wallets WHERE id NOT IN (SELECT payer FROM transfers);

-- report: wallets that hold more than they have
SELECT w.id FROM wallets w JOIN holds h ON h.wallet_id = w.id GROUP BY w.id HAVING sum(h.amount) > 20 * w.balance;

-- report: possible duplicates
SELECT payer, payee, amount FROM transfers GROUP BY 1, 2, 3 HAVING count(*) > 3;

-- report: payees who have never paid
SELECT count(*) FROM (SELECT payee FROM transfers EXCEPT SELECT payer FROM transfers) wallets;

-- report: subtotals by currency and status
SELECT currency, status, sum(amount) FROM transfers GROUP BY ROLLUP (currency, status);

-- report: each payer's last transfer
SELECT sum(amount) FROM (SELECT DISTINCT ON (payer) amount FROM transfers ORDER BY payer, created_at DESC) latest;

-- report: a month's export
SELECT id, reference, amount, currency, created_at FROM transfers WHERE created_at >= '2025-03-01' AND created_at < '2025-04-01' ORDER BY currency, created_at;

-- task: a user's transfers, through a view with computed columns
SELECT id, cents, day FROM (SELECT t.id, w.user_id, (amount * 100)::bigint AS cents, created_at::date AS day FROM transfers t JOIN wallets w ON w.id = t.payer) v WHERE user_id = 777;

-- task: a page of wallets, with totals from a grouped subquery
SELECT w.id, p.total FROM wallets w LEFT JOIN (SELECT wallet_id, sum(amount) AS total FROM holds GROUP BY 1) p ON p.wallet_id = w.id WHERE w.id BETWEEN 3000 AND 3020 ORDER BY w.id;

-- task: a page, with the count of all pages
SELECT id, count(*) OVER () FROM transfers WHERE payer = 120 ORDER BY created_at DESC LIMIT 10;

-- task: a feed of payments in and out
SELECT * FROM (SELECT id, created_at, -amount AS change FROM transfers WHERE payer = 1 UNION ALL SELECT id, created_at, amount FROM transfers WHERE payee = 1) f
ORDER BY created_at DESC, change LIMIT 20;

-- task: whether two wallets have ever dealt
SELECT EXISTS (SELECT FROM transfers WHERE (payer, payee) IN ((2777, 1), (1, 2777)));

-- task: wallets for a list of pairs
SELECT w.id, v.floor FROM (VALUES {200 times: (#7, #),}) v (user_id, floor) JOIN wallets w USING (user_id) WHERE w.balance > v.floor;

-- task: a week by day, with no gaps
SELECT d, count(t.id) FROM generate_series(timestamptz '2025-03-03', '2025-03-09', '1 day') d
LEFT JOIN transfers t ON t.payer = 12 AND t.created_at >= d AND t.created_at < d + interval '1 day' GROUP BY d ORDER BY d;

-- task: each frozen wallet's latest posting
SELECT w.id, (SELECT max(created_at) FROM postings WHERE wallet_id = w.id) FROM wallets w WHERE is_frozen;

-- task: payments that were sent back within a month
SELECT a.id, b.id FROM transfers a JOIN transfers b ON b.payer = a.payee AND b.payee = a.payer AND b.created_at BETWEEN a.created_at AND a.created_at + interval '30 days'
WHERE a.status = 'disputed';

-- task: the latest transfers of gold users
SELECT t.id FROM transfers t JOIN wallets w ON w.id = t.payer JOIN users u ON u.id = w.user_id WHERE u.tier = 'gold' ORDER BY t.created_at DESC LIMIT 20;

-- task: the latest large transfers with no hold on their payer
SELECT id FROM transfers t WHERE amount > 4000 AND NOT EXISTS (SELECT FROM holds WHERE wallet_id = t.payer) ORDER BY id DESC LIMIT 20;

-- task: delete a batch of old failures
DELETE FROM transfers WHERE id IN (SELECT id FROM transfers WHERE status = 'failed' AND created_at < '2025-06-01' ORDER BY created_at LIMIT 100);

-- report: transfers by size
SELECT CASE WHEN amount < 10 THEN 'small' WHEN amount < 1000 THEN 'medium' ELSE 'large' END, count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 2) FROM transfers GROUP BY 1;

-- report: failures by hour and weekday
SELECT extract(dow FROM created_at), extract(hour FROM created_at), round(avg((status = 'failed')::int), 4) FROM transfers GROUP BY 1, 2;

-- report: the three largest transfers in each currency
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY currency ORDER BY amount DESC, id) AS place FROM transfers) ranked WHERE place <= 3;

-- report: transfers far above their payer's average
SELECT count(*) FROM transfers t JOIN (SELECT payer, avg(amount) AS usual FROM transfers GROUP BY 1) a USING (payer) WHERE t.amount > 5 * a.usual;

-- report: payers by the month of their first transfer
WITH firsts AS (SELECT payer, min(created_at) AS at FROM transfers GROUP BY 1) SELECT to_char(at, 'YYYY-MM'), count(*) FROM firsts GROUP BY 1 ORDER BY 1;

-- report: distinct payers and payees
SELECT count(DISTINCT payer), count(DISTINCT payee) FROM transfers;

-- report: wallets that were ever overdrawn
SELECT count(DISTINCT wallet_id) FROM (SELECT wallet_id, sum(amount) OVER (PARTITION BY wallet_id ORDER BY created_at, id) AS balance FROM postings) running WHERE balance < 0;

-- report: the median transfer
SELECT amount FROM transfers ORDER BY amount OFFSET (SELECT count(*) / 2 FROM transfers) LIMIT 1;

-- build: an index on amounts
CREATE INDEX built ON postings (amount);

-- build: an index whose rows are in order already
CREATE INDEX built ON postings (created_at, wallet_id);

-- build: a unique index on text, concurrently
CREATE UNIQUE INDEX CONCURRENTLY built ON transfers (upper(reference));

-- build: an index in a transaction
BEGIN; CREATE INDEX built ON postings (wallet_id, amount); COMMIT;
