-- What each fixture holds beside Quillpay's tables.
CREATE TYPE mood AS ENUM ('glad', 'sad');
CREATE TABLE people (
    id serial PRIMARY KEY,
    email text NOT NULL,
    mood mood DEFAULT 'glad',
    joined timestamptz CHECK (joined > '2000-01-01'),
    tags text[],
    profile jsonb
);
CREATE UNIQUE INDEX people_by_email ON people (lower(email));
INSERT INTO people (email, mood, joined, tags, profile) VALUES
    ('ann@example.com', 'sad', '2001-02-03 04:05:06+00', '{a,b}', '{"a": [1, null]}'),
    ('JOSÉ@example.com', DEFAULT, NULL, NULL, NULL);
CREATE TABLE visits (person int REFERENCES people ON DELETE CASCADE, day date, PRIMARY KEY (person, day));
INSERT INTO visits VALUES (1, '1999-12-31'), (2, '2000-01-01');
CREATE VIEW sad_people AS SELECT email FROM people WHERE mood = 'sad';
CREATE ROLE auditor;
GRANT SELECT ON sad_people TO auditor;

-- Each transaction adds one to a pool, and one drop.
CREATE TABLE pools (id int PRIMARY KEY, total bigint NOT NULL CHECK (total >= 0));
INSERT INTO pools SELECT generate_series(1, 4), 0;
CREATE TABLE drops (id bigserial PRIMARY KEY, pool int NOT NULL);
CREATE INDEX drops_by_pool ON drops (pool);

-- Each transaction adds one batch, and so many of its rows that they leave memory.
CREATE TABLE batches (id bigint PRIMARY KEY);
CREATE TABLE bulk (n int, batch bigint, padding text, PRIMARY KEY (n, batch));
