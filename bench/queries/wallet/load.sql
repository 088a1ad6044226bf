-- Each `u` is spread evenly over 0 to 1, and its powers give the skew. Wallet 1 is paid a fifth of all transfers.
-- The transfers fill the year 2025. About one in 5,000 is missing, though its postings are there.

-- for each of the users
INSERT INTO users
SELECT n, 'user' || n || '@example.com', 'N' || left(md5(n::text), 9),
    (ARRAY['DE', 'FR', 'ES', 'IT', 'NL', 'PL', 'SE', 'IE', 'PT', 'IS'])[1 + floor(10 * u * u * u)::int],
    CASE WHEN n % 100 = 0 THEN 'gold' WHEN n % 10 = 0 THEN 'plus' ELSE 'free' END,
    CASE WHEN n % 3 > 0 THEN nullif(n / 4, 0) END, timestamptz '2024-01-01Z' + n * 31536000 / {users} * interval '1 s'
FROM {series}, LATERAL (SELECT n * 7919 % 10007 / 10007.0 AS u) spread;

-- for each of the wallets
INSERT INTO wallets
SELECT n, 1 + (n - 1) % {users}, (ARRAY['EUR', 'USD', 'GBP', 'CHF', 'ISK'])[1 + floor(4.1 * u * u * u)::int],
    CASE WHEN n <= 50 THEN 'merchant' ELSE 'personal' END, n * 104729 % 1000003 / 100.0, n % 997 = 0
FROM {series}, LATERAL (SELECT n * 7919 % 10007 / 10007.0 AS u) spread;

-- for each of the transfers
WITH made AS (
    SELECT n, 1 + floor({wallets} * 0.9 * u * u)::bigint AS payer,
        CASE WHEN n % 5 = 0 THEN 1 ELSE 1 + floor({wallets} * 0.9 * v * v * v)::bigint END AS payee,
        round(1 + 5000 * w * w * w * w, 2) AS amount, timestamptz '2025-01-01Z' + (n - 1) * 31536000 / {transfers} * interval '1 s' AS created_at
    FROM {series}, LATERAL (SELECT n * 618034 % 1000003 / 1000003.0 AS u, n * n % 999983 / 999983.0 AS v, n * 7919 % 10007 / 10007.0 AS w) spread
), sent AS (
    INSERT INTO transfers
    SELECT n, md5(n::text), payer, payee, amount, CASE WHEN n % 499 = 0 THEN 'ISK' WHEN n % 11 = 0 THEN 'GBP' WHEN n % 7 = 0 THEN 'USD' ELSE 'EUR' END,
        CASE WHEN n > {transfers} - 200 THEN 'pending' WHEN n % 2003 = 0 THEN 'disputed' WHEN n % 53 = 0 THEN 'failed' ELSE 'settled' END,
        created_at, CASE WHEN n % 4 = 0 THEN jsonb_build_object('channel', (ARRAY['app', 'web', 'api'])[1 + n % 3]) END
    FROM made WHERE n % 4999 > 0
)
INSERT INTO postings
SELECT 2 * n - 1, n, payer, -amount, created_at FROM made UNION ALL SELECT 2 * n, n, payee, amount, created_at FROM made;

-- for each of the wallets
INSERT INTO holds SELECT 1 + n * n % {wallets}, n, n % 9000 / 10.0, timestamptz '2025-12-01Z' + n % 60 * interval '1 day' FROM {series};

-- for each of the wallets
INSERT INTO jobs SELECT n, n % 5, timestamptz '2025-12-01Z' + n * interval '1 s', CASE WHEN n % 200 = 0 THEN 'failed' ELSE 'ready' END FROM {series};
