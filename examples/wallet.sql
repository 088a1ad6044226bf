-- The tables that the four wallet programs share, with twenty accounts to pay from.

CREATE TABLE accounts (
    id      integer PRIMARY KEY,
    opening numeric(18, 2) NOT NULL,
    balance numeric(18, 2) NOT NULL CHECK (balance >= 0)
);

CREATE TABLE transfers (
    id      uuid PRIMARY KEY, -- Chosen by the client, and the same in every attempt.
    payer   integer NOT NULL REFERENCES accounts,
    payee   integer NOT NULL REFERENCES accounts,
    amount  numeric(18, 2) NOT NULL CHECK (amount > 0),
    made_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON transfers (payer, made_at);
CREATE INDEX ON transfers (payee, made_at);

-- The accounts whose balance is not what their transfers add up to. There must never be any.
CREATE VIEW discrepancies AS
SELECT a.id, a.balance
FROM accounts a
WHERE a.balance <> a.opening
    + (SELECT coalesce(sum(amount), 0) FROM transfers WHERE payee = a.id)
    - (SELECT coalesce(sum(amount), 0) FROM transfers WHERE payer = a.id);

INSERT INTO accounts SELECT id, 100, 100 FROM generate_series(1, 20) AS id;
