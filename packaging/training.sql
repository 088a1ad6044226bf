-- Queries and bulk writes, for `packaging/train`.

CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, email text UNIQUE, country char(2), joined date, profile jsonb);
CREATE TABLE orders (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer bigint NOT NULL REFERENCES customers,
    placed   timestamptz NOT NULL,
    status   text NOT NULL,
    total    numeric(12, 2) CHECK (total >= 0),
    weight   double precision
);

INSERT INTO customers
SELECT n, initcap(left(md5(n::text), 10)), n || '@example.com', (ARRAY['DE', 'FR', 'US', 'JP'])[1 + n % 4],
    date '2020-01-01' + n % 1500, jsonb_build_object('tier', n % 3, 'tags', jsonb_build_array('a', n % 7))
FROM generate_series(1, 10000) n;

INSERT INTO orders (customer, placed, status, total, weight)
SELECT 1 + n * 7919 % 10000, timestamptz '2024-01-01Z' + n * interval '10 min',
    CASE WHEN n % 20 = 0 THEN 'open' ELSE 'sent' END, n % 9973 / 10.0, sqrt(n)
FROM generate_series(1, 50000) n;

CREATE INDEX ON orders (customer, placed);
CREATE INDEX ON orders (status);
ANALYZE;

SELECT * FROM orders;
COPY orders TO STDOUT WITH (FORMAT csv);
SELECT status, count(*), sum(total), avg(total), avg(weight), min(placed), max(placed) FROM orders GROUP BY status;
SELECT date_trunc('month', placed), count(DISTINCT customer), sum(total * 1.19) FROM orders GROUP BY 1 ORDER BY 1;
SELECT country, extract(year FROM placed), sum(total) FROM orders JOIN customers c ON c.id = customer
WHERE placed BETWEEN '2024-02-01' AND '2024-11-01' AND status IN ('open', 'sent') GROUP BY 1, 2 HAVING count(*) > 10;
SELECT c.name, count(o.id) FROM customers c LEFT JOIN orders o ON o.customer = c.id AND o.total > 900 GROUP BY c.id ORDER BY 2 DESC, 1 LIMIT 100;
SELECT id, sum(total) OVER (PARTITION BY customer ORDER BY placed), rank() OVER (ORDER BY total) FROM orders;
SELECT * FROM customers c WHERE NOT EXISTS (SELECT FROM orders WHERE customer = c.id AND status = 'open') ORDER BY name;
SELECT lower(name), profile ->> 'tier', to_char(joined, 'YYYY-MM'), row_to_json(c) FROM customers c WHERE email LIKE '%7%' OR profile @> '{"tier": 1}';
SELECT id FROM customers WHERE country = 'DE' UNION SELECT customer FROM orders WHERE total < 50;
WITH spent AS (SELECT customer, sum(total) AS total FROM orders GROUP BY 1)
SELECT * FROM spent WHERE total > (SELECT avg(total) FROM spent) ORDER BY total DESC;

-- Small queries, each of which is parsed and planned afresh.
SELECT format('SELECT o.*, c.name FROM orders o JOIN customers c ON c.id = o.customer WHERE customer = %s ORDER BY placed DESC LIMIT %s', n, n)
FROM generate_series(1, 300) n \gexec

UPDATE orders SET status = 'late', total = total + 1 WHERE status = 'open';
INSERT INTO customers (id, name) SELECT n, 'Anon' FROM generate_series(9000, 11000) n ON CONFLICT (id) DO UPDATE SET name = excluded.name;
DELETE FROM orders WHERE placed < '2024-02-01';
DROP TABLE orders, customers;
