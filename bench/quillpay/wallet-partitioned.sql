CREATE TABLE IF NOT EXISTS currencies (code text PRIMARY KEY);

CREATE TABLE IF NOT EXISTS movements (
    id       uuid NOT NULL DEFAULT gen_random_uuid(),
    transfer bigint NOT NULL REFERENCES transfers,
    account  bigint NOT NULL REFERENCES accounts,
    currency text NOT NULL REFERENCES currencies,
    amount   numeric(20, 2) NOT NULL,
    at       timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (id, at)
) PARTITION BY RANGE (at);
CREATE INDEX IF NOT EXISTS movements_of_account ON movements (account, at);

-- Three years of months, and the next.
DO $$
DECLARE
    first_day timestamptz;
BEGIN
    FOR months IN -35 .. 1 LOOP
        first_day := date_trunc('month', now()) + months * interval '1 month';
        EXECUTE format('CREATE TABLE IF NOT EXISTS %I PARTITION OF movements FOR VALUES FROM (%L) TO (%L)',
            'movements_' || to_char(first_day, 'YYYY_MM'), first_day, first_day + interval '1 month');
    END LOOP;
END
$$;

CREATE TABLE IF NOT EXISTS events (
    id      uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    status  text NOT NULL DEFAULT 'new',
    payload jsonb NOT NULL
);
CREATE INDEX IF NOT EXISTS events_by_status ON events (status, id);

INSERT INTO currencies VALUES ('EUR') ON CONFLICT DO NOTHING;
